# Bug 7: revocations that came during a repair were forgotten

## How it showed

While a store was repaired, which takes minutes at full size, the device refused the operator's revocations and hung up on carriers. Afterwards it trusted the stolen tablet.

## Cause

Every way in began by reading the store.

## Fix

They go to [the spare](bug-02-declined-revocations-wait-in-the-spare.md), which needs no store.

- A call of the operator's with nothing but revocations is acknowledged, if there is a second disk, and goes to the second copy too. The device answers again only once the store has them. Revocations among other facts are kept, but not acknowledged.
- A meeting on a store that is damaged or cannot be read waits for the peer's announcement, keeps it, and is then cut. A datagram is kept too.
- Those name enrollments, so they are kept packed, and unpacked before the next answer. If the repair has lost facts, they are tried again before each agreement counts, until the device is confirmed. Then only those of known keys are stored.

## Test

`thieves/spare.rs`, and with real daemons `processes/test_repairing.py`, which is the small twin of `Repair` in `full_size/test_short_runs.py`. The full-size test was not run again.

### Tests that were replaced

`library/store/second_copy.rs::a_device_that_cannot_read_the_copy_neither_answers_nor_meets` expected `Device::meet` to fail. It now has the thief call, and asserts that the meeting is cut for the disk's fault, with no peer proved, no fact sent and no witness.

## What it cost

`Device::meet` no longer fails on a damaged store: the report says so instead. If a kept announcement needs bytes that cannot be read, the device answers nothing until they can.

What is left: a carrier announces only its latest five revocations, and none of a subkey. Whoever has the members' secret can fill the spare with 256 announcements during a repair, and later ones are dropped; the device then has to catch up again.
A store that a bad sector keeps from opening at all hears nothing.

## The independent check

Three things broke, and were mended. A second check read them and ran their tests. What it broke with a kept announcement is in [bug 3](bug-03-tight-disks-and-crowds.md#the-independent-check) and [bug 21](bug-21-a-thiefs-snapshot.md#the-independent-check). The tests are in `thieves/spare_faults.rs`.

- **The revocation of a key that had been handed over was still forgotten**, if the repair lost the key's enrollments. It is announced whole, so it was unpacked at once and dropped as a stranger's. The announcement now waits for the key. Test: `an_announced_revocation_waits_…`.
- A revocation that was acknowledged during a repair was found in the second copy afterwards, and taken as proof of a loss. So the device had to catch up again, though it had lost nothing. Test: `a_revocation_that_is_acknowledged_during_a_repair_…`.
- With the second disk full it was acknowledged while the spare alone had it. It is now kept, but not acknowledged. Test: `a_revocation_is_kept_but_not_acknowledged_…`.

A thief's 256 junk announcements do end in a yes for a key that a carrier announced after them. That is marked as expected to fail: `a_carriers_announcement_…_after_a_thiefs_junk`.
The replaced test pinned the bug, and the new one is as strict.
`and_so_are_ten` in `thieves/wrong_yes/passed_over.rs` is expected to fail too: a carrier of ten revocations calls during a repair, and one of its keys later gets a yes.
