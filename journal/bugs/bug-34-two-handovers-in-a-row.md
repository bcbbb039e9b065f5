# Bug 34: after two handovers in a row, a device stopped following

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

An admin was handed from Dana to Omar, and from Omar to Nora. Omar was revoked first. Her device then copied nothing to Nora's chain, so Dana's revocation undid her removal of a member.

## Cause

A device knew a chain as handed over only by a consent under another live chain. The consent to Nora lay under Omar's.

## Fix

The device publishes its consent under each of its live chains, and again under the successor's once that has come, so that a compaction does not lose it. Its own consent also counts under a chain that is cut off, and a compaction keeps it, with the enrollments above it.

The first attempt looked under cut-off chains with a query that skips cut-off facts, and so worked only if the successor's chain came before the revocation. Random stories (`stories.py`, seeds 3007 and 9001) showed that.

## Test

`Handovers.test_two_leavers_are_revoked_in_the_other_order` in `processes/nothing_unasked/test_hurried_use.py`, and `a_device_goes_on_following…` and `a_device_follows_although…` in `library/device/handover.rs`, with and without a compaction. `a_device_follows_although_its_only_consent…` was expected to fail, and passes unchanged since compactions keep the consent.

## What it cost

A small fact for each chain of a key that is handed over, which stays after a compaction. What is left: a device loses its consent if every chain that it knew then is cut off, and its store is wiped before it has followed. No peer sends a cut-off fact, and the successor's enrollment alone is just that of an ordinary second sponsor, so it does not follow. `handover status` then goes on listing it, and `handover consent` on it mends that.

## The independent check

The reproduction fails with the program of `d65c0dc`, and passes now. Only the device's own signature makes a consent count, so counting cut-off ones gives a thief nothing. The consent that a compaction loses had a test that was expected to fail, and is kept now: `a_device_follows_although_its_only_consent…`. A roster that is signed after a handover could still be lost: see [bug 27](bug-27-roster-edit-undoes-a-removal.md#the-independent-check).

A second check read the compaction's exception and ran the tests. Only the device's own consents are kept, so a thief can add none. The test lost only its mark.
