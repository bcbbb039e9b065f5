# Bug 43: `join` wrote over a wiped root's credentials

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

On a root whose store was deleted, `join` with another network's invitation asked nothing, and replaced the key, the charter and the members' secret.

## Cause

A device with no store and no chain was taken for one that had never joined. A root has no chain.

## Fix

A root, and any device that has the members' secret, counts as joined. It refuses another network's invitation.

## Test

`test_folders.WipedRoot`.

## What it cost

Nothing that was noticed.

## The independent check

The reproduction passes, and the change was read. No new attack was run.
