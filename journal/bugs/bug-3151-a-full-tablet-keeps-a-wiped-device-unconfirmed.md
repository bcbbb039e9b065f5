# Bug 3151: one stolen tablet kept a wiped device unconfirmed

Status: open (stall). If a stolen admin has filled her subtree on every witness, a device that was wiped stays unconfirmed, and so cannot be a witness. A stolen tablet has the same effect if the wiped device has also lost its second copy of the revocations. Revoke the stolen key.

**Found by** an independent check of the core. **Partly fixed.**

A tablet had filled its allowance on every witness, with other junk on each. A wiped coordinator held a little of it. After 60 finished meetings she still doubted that tablet, so she was no witness and signed no bulletin.

**Cause.** A wiped device [doubts a subtree that its witnesses leave out](bug-98-a-subtree-that-was-never-handed-back.md), since its revocations stayed behind. They have since come to cross, by the peer's account and the search of its marks, but the doubt remained.

**Fix.** A meeting that runs to its end leaves no doubt about a device's subtree that the peer has called full, [if the second copy is whole](bug-3340-confirmed-by-witnesses-without-room.md). Only revocations there can undo a yes.

**Test.** `a_tablet_that_is_full_at_every_witness_keeps_no_wiped_device_unconfirmed`. It costs no refusal, sync or byte.

**What is left.** A stolen admin still does this, until she is revoked. Her subtree holds rosters, which do not cross, and two wiped devices that were confirmed without them could agree on an old one. To try: confirm the store, and keep that subtree unvouched, which needs a further state in the manifest.
So does a stolen tablet, to a device that has lost its second copy too. The marked tests are `nor_does_a_team` and `nor_one_that_has_lost_its_second_copy_too`.
