# Bug 12452: after a handover, a wait for revocations ends if its carrier is gone too

Status: fixed. What is left is a part of [bug 3](bug-03-tight-disks-and-crowds.md).

**Found by** reading, during the fix of [bug 11807](bug-11807-a-leavers-revocation-ends-a-wait.md), of which it is the rest.

**Cause.** The wait rests only on that peer's word. An entry that stands for several others, because the list was full, remembers no peer at all.

**Fix.** The device [fetches those revocations](../decisions/searching-for-keys.md) in the meeting in which it hears of them. What it has verified does not rest on the carrier.

**Left.** If that search is cut, or the peer runs release 0.3.0, the wait still rests on the peer's word, and ends with that peer. The device cannot tell a retired carrier from a stolen one, and revoking a thief must end the refusals that her [false account](bug-440-a-false-account.md) has caused.

**Test.** `nor_if_the_carrier_is_retired_too` in `thieves/witnesses/second_sponsors.rs` has lost its mark, and is otherwise unchanged.
