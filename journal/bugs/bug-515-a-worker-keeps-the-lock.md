# Bug 515: a forked worker kept a killed app's folder locked

Status: fixed

**Found by:** a tester of the clients.

## How it showed

A Python app forked a worker, and was killed. `Device.open` then threw `InUse` for as long as the worker lived.

## Cause

`flock` belongs to the open handle, which the worker inherits.

## Fix

The lock has a handle of its own (`platform/folder_lock.rs`), which `release_inherited_folders` closes in a forked process. The Python module calls that after every fork. A lock of `fcntl` is not inherited, but would not keep out an earlier release. A hook for every language needs unsafe code, so an app in another language that forks without running a program must make the call itself.

## Test

`test_a_worker_does_not_keep_a_killed_apps_folder_locked` in the bindings' `test_forks.py`.

## What it cost

One more open handle for each folder.
