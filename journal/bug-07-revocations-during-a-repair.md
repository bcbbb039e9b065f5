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
