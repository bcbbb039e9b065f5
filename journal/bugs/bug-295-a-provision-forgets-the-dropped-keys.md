# Bug 295: after a compaction and a provision, `enroll` took a cut-off key for a new one

Status: fixed

**Found by:** an independent check of the fix of [bug 182](bug-182-a-compacted-key-counts-as-new.md).

## How it showed

As in that bug, but the root was provisioned from its own snapshot after it had compacted. `enroll --yes` signed without `--even-if-known`.

## Cause

`provision` keeps what the old store held, but left the note `dropped-keys` behind.

## Fix

It carries the note over.

## Test

`test_nor_does_a_provision_make_it_new` in `processes/never_forgotten/test_two_faults.py`. It failed before.

## What it cost

Nothing. A snapshot still has no such note for another device.

## An independent check

It read the change and ran its test, and found nothing. It made no attack of its own.
