# Bug 11807: a leaver's revocation ends the wait for revocations in a full subtree below her

Status: open (wrong yes). **A handover while a subtree is full.** A device that had no room for over 256 revocations in a full subtree waits for them. If a key above that subtree is revoked after a handover, the wait can end. A revoked key then gets a yes if its enrollment under the successor comes from a peer that lacks the revocation, until the device meets one that holds both. Raise the allowance before the handover.

**Found by** reading, during the fix of [bug 11800](bug-11800-a-deputy-passes-an-awaited-revocation.md).

**Cause.** A wait that rests only on a peer's word ends when its subtree is cut off. So does any wait for the leaver's own whole subtree. That is how the revocation of a thief ends the refusals that her flood or her false account has caused.

**Why it stays.** The device cannot tell an honest leaver from a stolen one. If those waits outlasted her, her thief could stop the answers about the keys that a deputy takes over, just when the deputy is needed. [Bug 440](bug-440-a-false-account.md) is that harm in another place.

**Test.** `nor_once_the_leaver_is_revoked` is marked.
