# Bug 300: the second copy's folder was not made again

Status: fixed

**Found by:** an independent tester of the core, under load. A check of the spare's fixes isolated it.

## How it showed

`store.revocations/` was deleted under a running daemon. From then on it kept nothing outside its store, and only logged that.
Revocations that the store declined later were forgotten at the next start, and it said yes for all four keys. One that it stored later was lost with a wipe of `store/`, and it said yes after two witnesses that had not heard.

## Cause

Only a start made the folder. Its files are written again when they are missing, but each attempt failed without the folder.

## Fix

`platform/second_folder.rs` makes and locks the folder again, before it creates a file or syncs the names. It also follows a folder that was put in its place. It does not make the folders above it, or the store's.

## Test

`test_the_folder_goes…` in `processes/never_forgotten/test_removed_copy.py`, with real daemons and controls. All three were seen to fail on a release build without the fix. The tester's load, with removals of that folder among the disk's errors, gave no wrong answer in three runs of 200 s. But one run without the fix gave none either, since its checker follows only acknowledged revocations.

## What it cost

Two `stat` calls for each creation or sync there.

**Left:** the device notices at the next revocation, within ten seconds if one waits in the spare, and otherwise at its hourly check. If the disk fills up before that, the spare has no room. A `Disk` that an app hands in has to look after itself.

## The independent check

A daemon declined 600 revocations in six calls, and was killed. Between the calls its folder was removed, moved away, or replaced by an empty or an older one, or the spare's files were cut short, zeroed or removed in turn. None of 24 keys that were asked got a yes.
With nothing but bare keys in the spare, the removal went unnoticed: [bug 381](bug-381-bare-keys-alone-are-not-written-again.md).
