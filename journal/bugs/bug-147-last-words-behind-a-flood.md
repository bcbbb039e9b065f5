# Bug 147: a thief's orphans pushed a subkey's revocation out of a refused carrier's names

Status: fixed

**Found by:** an independent check of the fix of bug 20, whose entry had named the gap.

## How it showed

A cut-off tablet held a subkey's revocation, and then got 3,000 orphans. After three calls its peer still said yes for the subkey, as real daemons. With 1,000 it said no.

## Cause

It named only the 2,048 keys that it had last learnt to be revoked. Since the fix of bug 13, one stolen admin can put 5,120 orphans on every device.

## Fix

The first fix named 512 more, shared down the tree, out of the last 16,384. A thief could still push it out with more keys than that.
Now the 2,048 are followed by up to 6,144 out of **all** its revoked keys. Those with a live enrollment are read from the index of marks and shared down the tree. They take turns with the orphans that a meeting would offer, which are shared in the same way.
Within one sponsor's share they are drawn by the meeting's salt, so further calls name others.

## Test

`also_if_a_thiefs_unattached_revocations_have_come_since`, `however_many_revocations_have_come_since` (which was expected to fail, and is unchanged), `a_thief_that_enrolls_and_revokes_more_…` and `further_calls_name_other_keys_…` in `thieves/revocations_cross/cut_off.rs`.

## What it cost

Up to 48 KB more in a refused call. The carrier scans all its marks once in each, after the latest have crossed, and gives way to other meetings meanwhile. That was not timed.
The bound on one call is what is left of [bug 20](bug-20-a-cut-off-carrier.md#what-is-left).

## The independent check

This was of the first fix. The case was run again on real daemons, and passed. The change was read.

The second fix was read, and its tests were run. On real daemons, one call brought a subkey's revocation from behind 2,050 later ones, unless those ended the call: that is [bug 311](bug-311-overtaken-revocations-end-a-carriers-call.md).
