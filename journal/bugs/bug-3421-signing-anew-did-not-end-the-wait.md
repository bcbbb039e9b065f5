# Bug 3421: signing a lost roster anew did not end the refusal

Status: fixed

**Found by** an independent check of the fix of [bug 371](bug-371-an-answer-before-the-remnants.md), which bred it. **Fixed.**

## How it showed

A gate lost the only copy of version 2. Its refusal said to have an admin sign that roster anew. The root did, and the gate went on refusing.

## Cause

An admin that never had the lost roster signs the same version. The refusal is right, since the two may conflict. Its cure was true only for an admin that holds or awaits the lost one.

## Fix

The refusal and the console say to sign again until the version is above the missing one. No answer changes.

## Test

`SignedAnew` in `test_lost_removals.py` follows that cure on real daemons.

## What it cost

Nothing. The refusal does not name the missing version, so the admin has to try.
