# Bug 787: a tablet whose revocation waits in the spare is rescued without a warning

Status: fixed

**Found by:** an independent check of the fix of [bug 733](bug-733-a-shelved-key-is-rescued.md).

## How it showed

An admin's disk failed a write, so a stolen tablet's revocation waited in its spare. She mended the disk and at once enrolled the thief's rescue, without `--even-if-revoked`. The new key was trusted.

## Cause

`explain`, by which every rescue goes, looked at the store and the shelf, but not at the spare.

## Fix

It gives the revocation in the spare too.

## Test

`test_the_disk_has_just_been_mended`.

## What it cost

Nothing. If the spare has only the bare key, the rescue still goes ahead; that has no test.

## With the home

A full disk has the revocation itself, so the rescue warns. See [the home](../decisions/home.md).

## With only the name

**Fixed.** `review_requests` goes by the doubted keys, which include those. The test is `its_rescue_is_refused_as_that_of_a_revoked_key`. It adds no refusal for a key that nobody has revoked.
