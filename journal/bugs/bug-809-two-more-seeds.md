# Bug 809: two more seeds fail beside a disk that declines facts

Status: traced: one fixed by the home, one a fault of the judge

**Found by:** the simulator (seeds 76030178 and 76019399 at `ceefe362`).

## How it shows
- `RevocationKeptOut`: after a partial meeting, a device's store still trusts a key that its peer knows to be revoked. The trace shows that this very device sent that revocation, from its spare, and said that it was no witness for the key. No yes was seen. It may be a gap in the judge, as [bug 773](bug-773-complete-with-a-revocation-in-the-spare.md) left others, but that was not shown.
- `Room`: a device refuses a roster with `no_room` for its whole disk, and the judge finds no cause. It is not traced. [Bug 775](bug-775-a-disk-that-shows-room-and-takes-nothing.md) widened that refusal.

## Fix
None was tried.

## Test
`a_carrier_is_not_found_to_trust_the_key_in_its_own_spare` and `a_refusal_for_the_whole_disk_has_a_cause` in the simulator's `open_seeds.rs`. They are marked by their seeds, so any change of the library can flip them.

## Traced
On the sources of `867e3b94`.

**The first was the product's fault,** and the same as the first of [bug 807](bug-807-two-seeds-that-stay-open.md). The peer held the revocation as an orphan, got it again from the device's spare, and so did not send it back. The home ends that, and the script is shared.

**The second was the judge's.** A recording was played to a disk that failed. Its announcement had a revocation, the commit failed, and the device rightly refused as after any declined facts. The judge knew only of facts that were offered in live meetings. With that one change the seed passes. The judge now notes a recording's too, and the script is `a_recording_that_a_failing_disk_declines_may_end_the_answers_about_teams`.
