# Bug 570: the simulator did not allow the wait that follows a peer with no account

Status: fixed, in the judge

**Found by:** the simulator, in seeds 49101309 and 57000672: `Room: … lacks no declined fact`.

## Cause
A liar sent facts that filled a subtree before it had sent the empty account with which an exchange begins. That is what an earlier release does, so the device awaited revocations for all later keys there, by [the rule](bug-412-more-than-eight-sponsors.md#fix).
The judge knew only the waits that an account causes. The device cannot do otherwise: if it did not wait, it would trust the keys that a real earlier release had held back. That a thief can pass for one is [bug 440](bug-440-a-false-account.md), which stays open.

## Fix
Only the judge changed. It allows that wait if a liar sent facts, an acknowledgement or `LeftOut(Full)` before any account, and only in the subtrees that may have been full at the device in that meeting. An honest peer earns no such excuse.
It is wider than the rule in one way: it lasts for the rest of that meeting, since the judge does not see when the device handles an account that follows.

## Test
`later_keys_may_wait_after_a_peer_that_gave_no_account` in the simulator's `seeds.rs`.
