# Bug 2552: a killed command's copy of a secret outlasted every move, once the key was linked

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.** The fix of [bug 2500](bug-2500-a-linked-key-stays-behind.md) bred it.

## How it showed

A first `join` was killed at its rename, and the key was then put on another volume. After a move, the folder's `.tmp-secret` still held the old secret.

## Cause

Only the staged file beside the link's target was removed.

## Fix

The folder's is removed too.

## Test

`test_a_move_erases_what_a_command_staged_before_the_key_was_linked` in `test_linked_key.py`.

## What it cost

Nothing.
