# Bug 81: what a device had signed was lost if the leaver's revocation came before it followed

Status: open (loss). **An admin's store is wiped in the middle of a handover.** She enrolled keys or signed rosters under the leaving admin, and the wipe came before she had signed them again under the successor. Once the leaving admin is revoked, those facts are cut off and no meeting brings them back to her. Provision her device from the snapshot of a peer that holds them and has not been compacted, and run `handover recover`. If no peer has them, the enrolled keys need a rescue.

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

An admin consented to a successor, and went away. She enrolled a tablet and dropped a member. At her next meeting she heard both that she had been taken over and that the leaver was revoked. She was trusted, but her whole team stayed cut off, and so did her roster.

## Cause

A device copied only its live facts, since the revocation of a cut-off key may have been left behind.

## Fix

It also copies what it signed under a cut-off chain, if that very chain was handed over to the new one: it has the same sponsor, or holds the device's consent to the new sponsor (`handover/chains.rs`). Revoked keys stay behind, its cut-off notices are copied first, and of its rosters only the last of each team.

These are the facts of a device that had followed in time, and then met nobody for a while. So other devices get into no state that they could not reach before. The device itself gives no yes for such a key until a later meeting, in which a witness would tell of its revocation ([bug 14](bug-14-late-enrollments.md)).

## Test

`what_a_device_signed_before_it_heard…`, `a_late_copy_brings_back_no_key…` and `what_was_cut_off_under_a_chain_that_was_not…` in `library/device/handover.rs`. All three failed before.

### Tests that were replaced

`a_device_that_hears_of_the_revocation_first…` demanded that the tablet's subkey stays cut off, which is the bug. It now demands exactly one copy, a refusal for that key until the next meeting, and a no if that witness holds its revocation.

## What it cost

A key that is cut off below a handed-over admin may come back by itself. So a stolen tablet must be revoked even then, and the old key of a rescued one comes back if it was not. A late roster wins by its version, like any that is delayed. A device that was handed over goes on looking through its own facts after each change, also once the leaver is revoked.

What is left: a device that is compacted or wiped in between has nothing to copy, and its keys need a rescue.

## The independent check

With real daemons, a late copy undid the leaver's last removal: [bug 118](bug-118-a-late-copy-undoes-a-removal.md). A key that was revoked while it was cut off stayed revoked, and so did the old key of a rescued tablet.
A key that the leaver had revoked after the takeover got a yes at first, since that revocation stayed behind. That was bug 13, and with its fix the same run gives a no.
A late roster with a higher version outranks one that another admin signed after the fall. The devices that hold a cut-off roster flag that, and one that joins later does not: [bug 31](bug-31-a-removal-made-while-apart.md).
Only the device's own facts are copied, so no thief's comes back. The replaced test is as strict: it still demands no yes for the subkey before a witness has spoken.

## Compaction

**Fixed for a compaction, and open for a wipe.** After `compact --yes`, `handover recover` had nothing to copy.

A compaction now keeps the device's own cut-off facts, and the cut-off rosters and edits of the teams in its scope. Without those its recovery would miss the leaver's removals, which is bug 118. It does so while a late copy is due, while the device is cut off and its new chain may yet come, and if one of its chains falls during the run. The next compaction after the recovery drops them.

To refuse `compact` while a late copy is due was the first idea. That misses the other two cases, and would let a thief keep its flood on the disk.

Tests: `test_a_compaction` in `test_before_recovering.py`, `a_compaction_keeps_what_a_late_copy_needs_…` and `nor_does_it_drop_that_…`. A provision lost nothing, and has a test now.

Cost: no refusal. Meanwhile a thief's rosters of those teams stay on that device, within its allowance. A key that was left out with `--except` keeps a late copy due until it is revoked.

What is left:

- **A wipe.** What she signed while away was on that disk alone. The wiped device holds just what it would if she had signed nothing. Facts that peers had got are cut off, and to send those again would also send every revoked thief's flood. `test_a_wipe` is marked. The cure is a rescue.
- A device that also has an ordinary second sponsor, and compacts after the leaver's revocation but before its new chain has come. It looks like any device whose stolen sponsor has fallen, which must be able to drop that flood. `test_a_compaction_under_a_second_sponsor_…` is marked.

## A compaction under a second sponsor

**Fixed.** The guess above was wrong: that device does not look like any other whose sponsor has fallen, because its cut-off chain has a consent to a trusted successor.
A compaction now also keeps what a late copy needs while such a successor is on none of the device's live chains (`Chains::awaits_successor`). It keeps the consents of the unrevoked keys on its chains too, so that a second compaction decides alike.

The marked test `test_a_compaction_under_a_second_sponsor_…` passes unchanged.

Cost: if the successor never takes over, the device keeps its own cut-off facts and its teams' cut-off rosters for as long as that successor is trusted. Those are within the allowances, and change no verdict.

**The wipe is limit C.** In one history she enrolls a tablet and is then wiped. In the other she signs nothing and is wiped. The disk is empty in both, and peers send the same, since nothing below a revoked key travels. `test_a_wipe` stays marked.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## If peers hold what she signed

That review proposed that peers hand cut-off facts back to their own signer. It would not help `test_a_wipe`, in which no peer ever gets the enrollment. It aims at a wider case, which is now marked too: `test_a_wipe_although_peers_hold_what_she_signed`.

The rule was tried on real daemons with a snapshot as the carrier, since a snapshot has the cut-off facts. After a provision, `handover recover` brings her tablet back (`test_the_snapshot_of_such_a_peer_gives_it_back`). So the facts suffice, and the status now gives that cure.

**The same in a meeting was not built.** It needs a new message and an exception to the rule that nothing below a revoked key travels. Her own facts would not be enough, either: without the leaver's cut-off rosters, her copies undo the leaver's removals ([bug 118](bug-118-a-late-copy-undoes-a-removal.md)), and those rosters may be a revoked thief's flood.
