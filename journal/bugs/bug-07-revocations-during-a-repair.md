# Bug 7: revocations that came during a repair were forgotten

Status: fixed up to a bound: 224 revocations a call, and those of bugs 660 and 771

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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

`thieves/spare.rs`, and with real daemons `processes/nothing_lost/test_repairing.py`, which is the small twin of `Repair` in `full_size/test_short_runs.py`. The full-size test was not run again.

### Tests that were replaced

`library/store/second_copy.rs::a_device_that_cannot_read_the_copy_neither_answers_nor_meets` expected `Device::meet` to fail. It now has the thief call, and asserts that the meeting is cut for the disk's fault, with no peer proved, no fact sent and no witness.

## What it cost

`Device::meet` no longer fails on a damaged store: the report says so instead. If a kept announcement needs bytes that cannot be read, the device answers nothing until they can.

A store that a bad sector keeps from opening at all hears nothing.

## The independent check

Three things broke, and were mended. A second check read them and ran their tests. What it broke with a kept announcement is in [bug 3](bug-03-tight-disks-and-crowds.md#the-independent-check) and [bug 21](bug-21-a-thiefs-snapshot.md#the-independent-check). The tests are in `thieves/spare_faults.rs`.

- **The revocation of a key that had been handed over was still forgotten**, if the repair lost the key's enrollments. It is announced whole, so it was unpacked at once and dropped as a stranger's. The announcement now waits for the key. Test: `an_announced_revocation_waits_…`.
- A revocation that was acknowledged during a repair was found in the second copy afterwards, and taken as proof of a loss. So the device had to catch up again, though it had lost nothing. Test: `a_revocation_that_is_acknowledged_during_a_repair_…`.
- With the second disk full it was acknowledged while the spare alone had it. It is now kept, but not acknowledged. Test: `a_revocation_is_kept_but_not_acknowledged_…`.

The replaced test pinned the bug, and the new one is as strict.
It left two expected failures, which the next section mends: junk crowded out a carrier, and of ten revocations some key later got a yes.

## More than an announcement holds

A device that cannot read its store now says so in its handshake (`meeting/unreadable.rs`). The peer hands it its chain and up to 224 whole revocations, as it would to a peer that refuses it.
Those can be checked without the store, so one that finds no slot [leaves its key](bug-02-declined-revocations-wait-in-the-spare.md#beyond-the-slots). Slots and places for keys are shared by the chain that the caller shows, whose signatures need no store either. Callers with no chain share one place.
Keeping the announcement's sketch was rejected: anyone with the members' secret could name any key in it. Asking by a `Refuse` would reach earlier releases too, but they would report that they are not trusted.

Tests: `and_so_are_ten` and `…_after_a_thiefs_junk`, unchanged, and `a_thiefs_calls_during_a_repair_crowd_out_no_carrier` in `thieves/spare_overflow.rs`.
Seed 95002920 then failed: the key of a stranger's revocation stayed in memory after that was dropped, and once it was enrolled the device was no full witness until a restart. The key now goes with its revocation (`…_leaves_no_doubt_behind`).

### Tests that were replaced

- The simulator lets a meeting that only listens keep what it was handed, as well as what was announced. Its twin channel makes the same offer. The planted bug `replay-reported` was refitted.
- `judge/reasons.py` allows `revocation_declined` in a run on damage and the next, and `judge/travel.py` allows a revocation there whose key has only cut-off enrollments. A kept announcement could cause both before, but seldom.

### What it cost

A feature bit. Each call on a damaged store costs up to 224 revocations on the link, and their signature checks.
What is left: a carrier of an earlier release still brings five, and so does a call in which the store first fails. Of subkeys' revocations a carrier hands over eight of its own, and [the latest](bug-771-no-subkey-for-a-device-under-repair.md). The rest are never sent, as in a meeting that is cut.
What a caller brings beyond its share, or strangers beyond theirs, is lost, and the device has to catch up again. So it has after more than about 220 different announcements.

### The check of that

An independent check broke the sharing in two ways ([bug 112](bug-112-charged-to-the-thief.md)), and lost what a carrier had handed over to one fault of the spare ([bug 110](bug-110-one-fault-of-the-spare.md)).
With real daemons, a stolen admin that called 96 times with about 3,000 junk revocations crowded out none of a carrier's nine.
The changes to the simulator follow the new rule. Those to the judges are a little wider than it: they ask for damage in that run or the one before, and not for a call during it.
