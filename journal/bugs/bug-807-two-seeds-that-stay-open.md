# Bug 807: two kinds of seed that stay open

Status: traced: one fixed by the home, one a fault of the judge

**Found by:** the simulator, too late for a fix to be tried. Neither shows a wrong yes.

## A device catches up while a revocation stays in its spare
Seed 75024099, and probably 75022797. A repaired device sends an enrollment with its key's revocation from the spare. Its witness held that revocation as an orphan, and does not send it back. The meeting is partial, as the fix of [bug 773](bug-773-complete-with-a-revocation-in-the-spare.md) has it, but the device catches up though its store lacks the revocation. The judge `CatchingUp` does not allow that. Either the judge must allow what the device itself has sent from its spare, or such a meeting must not catch it up.

## A wait after a garbled account
Seed 75020181. A liar garbles its empty `RevokedIn`, and its peer later refuses with `fact_awaited` in a subtree that was full. The protocol asks for such a wait, so the judge `Room` has probably missed that the subtree was full in that meeting, much as in [bug 804](bug-804-the-judge-misses-a-liar-that-is-full.md). That was not shown.

## Test
Both are marked in the simulator's `open_seeds.rs`, by their seeds, so any change of the library can flip them. A script for the first did not reproduce it, and none was written for the second.

## Traced
On the sources of `867e3b94`. Each guess was tried by one change to that judge, which made the seed pass.

**The first was the product's fault.** Both seeds pass once the judge overlooks a revocation in the device's own spare. So in 75022797 the judge had only taken a later witness for the first. The device gave no yes, but it caught up without a revocation that its witness held. The home ends the cause: a revocation that waited for its key's enrollment is in force before the device takes part in a meeting's end.

**The second was the judge's.** The liar's account was garbled, and the device filled the subtree, saved its wait and lost power in one call. The judge noted such a wait only after a call that returned. The cause is gone too: a peer that gives no account no longer makes a device wait, and the judge's excuse for that is deleted.

The scripts are the first and the third of `found/unstored.rs`.
