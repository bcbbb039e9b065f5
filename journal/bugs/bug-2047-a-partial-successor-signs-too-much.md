# Bug 2047: a partial successor signed a handover that whole devices had no room for

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

## How it showed

The depot, which had answered for the team, refused after the handover.

## Cause

`require_room` went by the device's own allowances, and a partial store has those of the largest network.

## Fix

It goes by the least that a whole device with the same settings allows.

## Test

`Allowances` in `test_lacking_facts.py`.

## What it cost

In a network of over 1.6 GB, a partial successor may ask for a raise that a whole one would not need. It still cannot see how full a subtree is of which it keeps only a part, and its `status` warns late (bug 1508).
