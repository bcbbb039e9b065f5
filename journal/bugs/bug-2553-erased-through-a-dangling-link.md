# Bug 2553: `key --erase` called a secret erased whose volume was away

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.**

## How it showed

`retired-KEY.key` was a link that led nowhere just then. The secret stayed, and `status` no longer listed it.

## Cause

A missing target was taken for an erased one.

## Fix

The command refuses, and keeps the link.

## Test

`test_a_leftover_whose_volume_is_away_is_not_called_erased` in `test_linked_key.py`.

## What it cost

If the secret is really gone, a person must remove the link.
