# Bug 19: a device that knew itself to be cut off went on saying yes

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A tablet agreed with a peer. The peer then learnt of eight thefts, and that the tablet's admin was revoked. It refused the tablet's next call, and told it why.
The tablet went on saying yes for the stolen keys that the announcement had no room for, on that peer's word, for up to a day.

## Cause
`excluded` only replaced the reason of a device that was stale anyway.

## Fix
Every privileged request, the status and the stream of events first ask whether the device is shut out (`device/freshness.rs`). It is if its key is revoked or cut off,
if its disk has declined the revocations that cut off each of its chains, or if all that is left to it is an enrollment as a subkey. A failed read there is an error, never a yes.
A new live enrollment, as from a handover, ends the refusal.

## Test
`thieves/revocations_cross/cut_off.rs`, two new tests in `meetings/honest_refusals/refusals.rs`, and the scene `cut-off-listener`.
The simulator (`Freshness`) and the history checker (`freshness.py`) now fail any answer from a device that knows itself to be shut out.

### Tests that were replaced
- The simulator's `Lapse` and `Progress`, and the checker's `freshness.py` and `reasons.py`, demanded answers from such a device. They now allow that refusal.
  The simulator allows it only if the model has the device shut out, by the revocations that it holds or may have declined. The checker allows it if the device's own listing does not trust its key, or if its disk has been tight and a key on its chain is revoked in that run.
- `test_what_was_agreed_before_a_refusal_stands` called a story honest in which a cut-off device answers. The story and its lies are unchanged. It now demands exactly that one complaint, and none if the device refuses.

## What it cost
A cut-off device answers nothing, not even no for a revoked key, until it is rescued or handed over. It used to answer for up to a day. `explain` still shows standings.
Each question looks up the device's own key too.

## The independent check
Nothing broke. A restart does not end the refusal of a device whose disk declined its admin's revocation, and a meeting that brings a new enrollment does (a new test in `refusals.rs`).
A device that is handed over answers after one meeting, whichever side dials, and whether or not it already knew itself to be cut off.

The simulator's looser checks are still tight enough. It caught the fix's absence, a declined revocation that is ignored, and two ways of refusing too readily, each within 400 seeds. It also catches the two refitted planted bugs, within 100.
The replaced story is stricter than before. The checker's allowance for a tight disk is wider than the rule, since it asks neither when the key above was revoked nor whether another chain is live. That was left, as the simulator holds both.

## Its own revocation in a crowd

Seed 71005276 found this. A full disk kept 256 declined revocations singly, and beyond that only the subtree of the crowd. If the one that shut the device out was lost in such a crowd, it went on answering about other subtrees.
The spare now [keeps the keys](bug-02-declined-revocations-wait-in-the-spare.md#beyond-the-slots) of those that it drops, so the device knows itself to be `excluded`. If only a mark is left, and that lies on each of its chains, it refuses everything as `revocation_declined`.
Tests: `meetings/honest_refusals/refusals.rs::nor_does_one_whose_own_revocation_is_declined_in_a_crowd`, which was an expected failure, and `a_device_whose_own_revocation_may_be_under_the_mark_answers_nothing`. None was replaced.

An independent check read that and ran both tests, and found no fault.
