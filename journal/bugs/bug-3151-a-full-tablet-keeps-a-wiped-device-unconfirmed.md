# Bug 3151: one stolen tablet kept a wiped device unconfirmed

Status: open (stall). If a stolen key has filled its subtree on every witness, a device that has lost both its store and its second folder stays unconfirmed, and so cannot be a witness. With a stolen admin, that also happens if the device has lost only its store, and restarts between its first witness and its second. Revoke the stolen key.

**Found by** an independent check of the core. **Partly fixed.**

A tablet had filled its allowance on every witness, with other junk on each. A wiped coordinator held a little of it. After 60 finished meetings she still doubted that tablet, so she was no witness and signed no bulletin.

**Cause.** A wiped device [doubts a subtree that its witnesses leave out](bug-98-a-subtree-that-was-never-handed-back.md), since its revocations stayed behind. They have since come to cross, by the peer's account and the search of its marks, but the doubt remained.

**Fix.** A meeting that runs to its end leaves no doubt about a device's subtree that the peer has called full, [if the second copy is whole](bug-3340-confirmed-by-witnesses-without-room.md). Only revocations there can undo a yes.

**Test.** `a_tablet_that_is_full_at_every_witness_keeps_no_wiped_device_unconfirmed`. It costs no refusal, sync or byte.

**What is left.** A stolen admin still does this, until she is revoked. Her subtree holds rosters, which do not cross, and two wiped devices that were confirmed without them could agree on an old one. To try: confirm the store, and keep that subtree unvouched, which needs a further state in the manifest.
So does a stolen tablet, to a device that has lost its second copy too. The marked tests are `nor_does_a_team` and `nor_one_that_has_lost_its_second_copy_too`.

## A full team

The second folder has since come to name the highest rosters, and a wiped device awaits each that does not come back, without a time limit. So an admin's subtree now ends its doubt as a device's does, once its revocations have crossed. The condition is that the file of names was read whole when the store caught up (`awaits_all_forgotten_rosters`). A held-back removal's wait is not affected, and still counts that subtree as skipped.

That reading is remembered only until a restart. The file is mended from the store afterwards, and would look whole again. So a restart before the second witness brings the doubt back, which is the safe side.

A file of names that is itself one commit out of date is not noticed after a wipe. The device then awaits nothing in that team. That is so in any team whose witnesses lack the roster, full or not, and takes the loss of the store together with an old file in the second folder.

**Tests.** `nor_does_a_team` has lost its mark. `a_full_team_stays_in_doubt_if_the_names_of_its_rosters_are_lost_too` is new. No refusal, sync or byte is added.
