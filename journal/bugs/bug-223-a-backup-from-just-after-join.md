# Bug 223: a backup from just after `join` passed for a new device

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A tablet's folder was backed up between `join` and its first start. It later stored its admin's revocation, lost the folder, and was put back. It counted as confirmed, and said yes for the admin's thief.

## Cause

The empty file `fresh` says that the key has never had a store, and the restore brought it back.

## Fix

It holds its own birthmark, like a [seal](bug-17-coming-back.md), and is spoilt before it is removed. With a copied one the device starts as wiped. An earlier release's is empty, and goes by its times, with the limit of [bug 181](bug-181-a-backup-from-before-the-upgrade.md).
`later-KEY` needs nothing, by reading: it counts only beside a store that has lost nothing, and a copied store has lost its past.

## Test

`processes/never_stale/test_own_past.py`: its three backups failed without the fix. An independent check read the fix, and saw a folder that had joined under `d65c0dc` still count as new after the upgrade.

## What it cost

A folder that is moved to another disk before its first start needs confirming, like a wiped one.
