# Bug 1014: `key --erase --yes` erased a trusted admin's secret

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes. It was never released.

## How it showed

An admin was upgraded while her request was open, so her trusted key lay in `retired-KEY.key`. `status` named the command, and with `--yes` it erased that key without a word of what it was.

## Cause

Only `join` and `rescue` had the guard.

## Fix

The question says so, and `--yes` needs `--give-up-key`.

## Test

`test_yes_keeps_one_that_the_last_release_put_aside` in `test_nothing_unseen.py`.
