# Bug 201: a daemon lost its store when the folder that it was started in was removed

Status: fixed

**Found by:** an independent check of the fix of [bug 133](bug-133-a-relative-folder.md), which caused it.

## How it showed

A daemon was started with `--dir ../tablet`, and its working directory was removed. Its meetings were complete, but it never caught up, and `compact` failed. The earlier release went on answering.

## Cause

The absolute path still led through the working directory and back by `..`.

## Fix

A path with `..` in it is resolved when the folder is opened. Any other is left as it was.

## Test

`NamedFromAnotherFolder` in `processes/nothing_lost/test_folders.py`. It failed before, and its control passed.

## What it cost

Nothing.

Left: when the device's own disk kept that meeting from counting, `meet` put it down to the peer. Only the log had the true reason.

## The independent check

The test passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. With the working directory removed, an admin's daemon also served `meet`, `check`, `name`, `enroll` (of a rescue too), `revoke`, `compact`, `snapshot`, `audit` and `declare-current`, with no warning, and answered after a restart. Nothing differed from the control.
