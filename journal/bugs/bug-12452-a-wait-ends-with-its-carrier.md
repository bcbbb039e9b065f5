# Bug 12452: after a handover, a wait for revocations ends if its carrier is gone too

Status: open (wrong yes). **A handover while a subtree is full.** A device that had no room for over 256 revocations in a full subtree waits for them. That wait ends with the leaver's revocation if the peer that first told of them is no longer trusted either, or if it covers the leaver's whole subtree. A revoked key then gets a yes if its enrollment under the successor comes from a peer that lacks the revocation, until the device meets one that holds both. Raise the allowance before the handover.

**Found by** reading, during the fix of [bug 11807](bug-11807-a-leavers-revocation-ends-a-wait.md), of which it is the rest.

**Cause.** The wait rests only on that peer's word. An entry that stands for several others, because the list was full, remembers no peer at all.

**Why it stays.** The device cannot tell a retired carrier from a stolen one, and revoking a thief must end the refusals that her false account has caused. [Bug 440](bug-440-a-false-account.md) is that harm in another place.

**Test.** `nor_if_the_carrier_is_retired_too` in `thieves/witnesses/second_sponsors.rs` is marked.
