# Bug 785: a revocation that a full subtree has set aside is never passed on

Status: fixed

**Found by** a tester of the core. **Fixed,** in the end [by probes](#a-tight-disk-is-asked).

## How it showed

A subtree is full at a carrier, which declines a key's enrollment and keeps its revocation in the `unpaid` list. A tablet that trusts the key meets it six times, even sends that enrollment, and goes on saying yes.

## Cause

Probes and enrollments were answered only from the store and the spare. The shelf of [bug 621](bug-621-puppets-among-the-first-enrolled.md) was not read either.

## Fix

`meeting/set_aside.rs` answers a probe for such a key, or an enrollment of it, from both lists, once in a meeting. Nothing is offered unasked, since a thief can fill them.
One message of about 1 KiB goes ahead of the acknowledgement. Each further one waits until no fact of this side is under way, so that junk cannot fill the link as in [bug 700](bug-700-a-live-thiefs-junk-goes-first.md). No message is new.

## Test

`processes/same_facts/test_set_aside.py`, and `a_tight_disk_answers_a_live_enrollment_from_the_shelf_…` in `thieves/bounded_floods/cut_off_room.rs`.
The simulator's `CutOffSent` allowed no unstored revocation but the spare's. It now allows one in a `Latest`, if the peer has asked about its key and that has no live enrollment at the sender.

## What it cost

Two lookups in memory for each probed key and each enrollment received, and a round trip for about five answers. They go in the order of asking, so a short meeting may bring only a thief's. A peer that has stored those does not ask for them again.
A peer that neither probes for the key nor sends its enrollment is not told, and bundles and the radio carry nothing from these lists.

An independent check showed that a depot with a tight disk, which calls a tablet, answers for only 48 of 100 shelved keys however often it calls. They cross when the tablet calls. No fix was tried, and `test_more_keys_than_come_before_the_disk_declines_one` is expected to fail.
It also found the simulator's `CutOffSent` looser than the rule: for a key that was asked about and has no live enrollment, it does not check that the sender was ever given the revocation.

## With the home

Such a revocation is quiet, and in force. It is still not offered, so a tight disk that dials may not be asked for it. That meeting is cut. See [the home](../decisions/home.md).
The simulator's check is now [as strict as the rule](../decisions/contract-judge.md#the-old-judge-and-the-home).

## With a larger first window

After an opening of under 12 ms, all 100 enrollments now cross in the first flight, and the marked test passed in five runs of five. With 400 keys it failed once and passed once. The limit has not gone, so the test keeps its mark and its 100 keys, and its calls get a delay of 20 ms, as on a radio.

## A tight disk is asked

Once the peer's disk had declined a fact, the sender dropped all further enrollments in silence, and those were the only thing that would have drawn the revocations. It now probes for the key of each enrollment that it holds back for that reason. No message is new, so a holder of release 0.2.0 answers too.

`test_more_keys_than_come_before_the_disk_declines_one` has lost its mark.

It costs no refusal, and 8 bytes for each such key, up to 4,096 keys in a meeting, as for other probes. Admins and devices come first. A tight disk that lacks more enrollments than that is not asked about the rest, in a meeting that is cut.
Bundles now carry the quiet revocations of a full subtree: see [bug 2601](bug-2601-a-quiet-revocation-in-a-complete-meeting.md).
