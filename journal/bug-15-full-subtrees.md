# Bug 15: in a full subtree a revocation never crossed

## How it showed

A subtree was full on two devices, with other facts on each. One held the revocation of a key there, and the other went on saying yes for it after any number of meetings that ran to their end. Honest growth in a region was enough.

## Cause

A subtree that is left out is only probed. The probes stopped at 256 keys of a sponsor and 2,048 of a subtree, and asked about the same ones each time.

## Fix

Where the probes have passed over a key, a **survey** asks about every other trusted key whose slot is not agreed (`meeting/survey.rs`). It needs no new message, so an earlier release answers it.

- It waits until the leader has asked about all else, so it takes no airtime from honest facts. One that fits into a single probe goes with the last of the first probes instead.
- It goes on where the last survey with that peer stopped, or at a salted place, so short meetings cover every key between them. A meeting whose survey has not ended is cut.
- Its keys count as progress on both sides. A peer's count up to twice the size of the store, so talk cannot hold a meeting open for ever.
- An acknowledgement can overtake the answers to its probe, and the leader used to hang up on it. Now it says `Finished` only after its first probes, and a survey ends with two empty probes that bring nothing.

## Test

`thieves/wrong_yes/full_subtree.rs` and `meetings/stalls/full_region.rs`, which showed it, and `meetings/surveys.rs`. The simulator's `RevocationKeptOut` has lost its excuse for keys beyond the probes, and with small caps the first probes stop at one key for each sponsor. The planted bug is `full-subtree-not-surveyed`.

## What it cost

Each meeting that leaves a subtree out sends 8 bytes each way for every trusted key there, and reads each enrollment: about 250 KB for a stolen tablet with 16,000 subkeys. So beside such a subtree a short meeting is now reported as cut. What it agreed on counts as before.

A meeting that is cut can still leave the revocation behind, and an older agreement then gives a yes. A device that restarts forgets where its surveys stopped.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `thieves/shared_keys.rs`, `keys_shared_between_two_live_floods_are_not_gone_through_in_every_meeting` | It pinned that the keys of a left-out flood are not all asked about | The same three bounds up to the moment when the honest facts have crossed, and four reads for each enrollment in the whole meeting |
| the simulator's small caps | No simulated sponsor had 256 keys in a full subtree | `probes_per_sponsor` is 1 there. It is not drawn, so every seed is dealt what it was |
