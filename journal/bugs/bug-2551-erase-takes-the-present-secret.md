# Bug 2551: `key --erase` erased the present secret

Status: fixed

**Found by** an independent check of the tools' fixes. **Fixed.** The fix of [bug 2500](bug-2500-a-linked-key-stays-behind.md) bred it.

## How it showed

A device went back to an old key by linking `secret.key` to its `retired-KEY.key`. After its next move `status` advised erasing that, which left it with no key.

## Cause

A move writes the new secret where the link leads, and `key --erase` went by the file's name.

## Fix

It refuses the file to which `secret.key` leads.

## Test

`test_a_leftover_to_which_the_key_is_linked_is_not_erased` in `test_linked_key.py`.

## What it cost

`status` lists that file until it is renamed, as the refusal advises.
