# Bug 330: whoever carried a snapshot could take its orphans out

Status: open (old data). A bundle from before 0.1.0 catches a device up without its orphans.

**Found by:** an independent tester, by reading, and then shown with real processes by an independent check.

## How it showed

A leaver revoked a stolen tablet that her successor had taken over, and was then revoked herself. The root took a snapshot. Its carrier put the root's accepted facts into a store of its own, took a snapshot of that, and copied the root's `voucher` into it.
A wiped depot took that for the root's, was confirmed, met the successor and said yes for the thief. From the true snapshot it said no.

## Cause

The signature was of the items, and no item stands for the revocation of a key with no live enrollment.

## Fix

It is also of all the revoked keys. Provisioning takes every revocation of the log, also from a notice that waits or is unauthorised, so an untouched snapshot gives the same keys.
What an earlier release signed still counts. This release never signs that, so a carrier cannot fall back on it.

## Test

`processes/revocations_cross/test_bundles.py`: `test_a_snapshot_from_which_its_carrier_…` failed without the fix. `library/store/snapshots.rs` has a bare orphan, one in a notice, and one in a notice that waits.
`processes/nothing_lost/test_upgrading.py` provisions from a snapshot that `d65c0dc` signed.

One test's set-up was changed. `an_old_snapshot_of_either_provenance_…` signs a frozen store with a stand-in, which lacked that store's pending notice, and so one revoked key. It now holds it. The assertions are the same.

## What it cost

Taking a snapshot and provisioning each read the index of revoked keys once more. That was not timed.

## What is left

A snapshot that an earlier release took can still be stripped, since it has signed no more. To refuse those would leave a fleet that has only such a stick with no way back. Like any snapshot it [can be any age](bug-17-coming-back.md#what-is-left) anyway.

## The independent check

No honest snapshot failed to count. On the library, 150 stores had random orphans, second sponsors and notices that waited or were unauthorised, with meetings, compactions, lost indexes and flipped bits between. Each snapshot counted, of either provenance, also beside a second copy with another orphan.
With real processes, a store of `d65c0dc` with a cut-off key's revocation gave snapshots that count, before and after the upgrade, compacted or not.
The changed set-up is right: the stand-in must hold what the frozen store does. That test signs in the new way, so only `test_upgrading.py` covers the earlier signature.

## Ended

The earlier signature no longer counts: see [older peers](../decisions/older-peers.md).

## On the real program

It has ended for snapshots: `test_a_snapshot_that_it_signed_gives_its_facts_and_catches_nobody_up` passes. What is left needs [a bundle from before any release](bug-273-bundles-leave-out-orphans.md#since-release-010), and was not reproduced.

## Such a bundle has a twin

**Open.** A root has revoked an admin. In one history it has heard that she revoked her tablet, and exports with `d65c0dc`. In the other it has not heard, and exports with a release. Neither file has a part for orphans, and both are signed in the same way, so they are equal byte for byte. A test in `library/device/export.rs` shows that with today's writer, beside the marked `a_bundle_from_before_any_release_catches_nobody_up`.

So to refuse the first is to refuse the bundles of 0.1.0 and 0.2.0. A wiped fleet whose backup is such an export would never catch up from it. And it would gain nothing: the second bundle gives the same yes, since a bundle can be any age.

## A check of that argument

It holds. Equal bytes can get only one treatment, and a refusal would take their way back from fleets with an honest export. The test makes both files with today's writer, so that `d65c0dc` wrote the same bytes is argued and not run.

## Checked against a later review

That review of the known bugs listed this case, and proposed no fix of its own. The honest bundle and the harmful one are equal byte for byte, which a second reader has checked. So no further attempt was made.
