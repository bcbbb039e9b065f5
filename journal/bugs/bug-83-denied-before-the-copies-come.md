# Bug 83: a handed-over key is denied until its copy comes

Status: open (wrong answer). **A handover whose revocation comes first.** If the leaving admin's revocation reaches a device before her successor's copies of her enrollments, the device denies the handed-over keys. That ends when it meets a holder of the copies. Let the copies spread before you revoke her.

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

A device got the leaver's revocation before the successor's copies. It denied an honest tablet, which the successor's device trusted.

## Cause

A no for a cut-off key rests on the revocation alone, and revocations travel first.

## Fix

None: it is forced. That device holds exactly the facts and agreements that it would hold if the leaver had been stolen and nobody had taken over. There it must say no, also after a datagram or a meeting that a flood has cut short ([promise 3](../../docs/behaviour.md#3-a-revocation-is-always-taken-and-final-and-nothing-below-a-revoked-key-travels)). Any rule gives both the same answer.

Making that no wait for a complete meeting would trade it for a refusal in every theft. Nor would it end the denials, since the witness may lack the copies too, or the admin may not have signed them yet. It was not built.

## Test

`a_key_that_was_handed_over_is_not_denied…` in `library/device/handover.rs` is expected to fail. `a_device_that_hears_of_the_revocation_first…` shows that one meeting with a holder of the copies ends it.

## What it cost

Nothing. The denial is never a yes, and since [bug 81](bug-81-signed-before-the-new-chain-came.md) it also ends if the admin had not yet followed.

## The independent check

It agrees that no rule can give this device a yes. The test asks for less, though: a refusal would pass it. So its case is a choice, and not strictly forced: every no below a stolen admin would become a refusal until a complete meeting.
The bug would remain even then, after a complete meeting with a witness that lacks the copies too, and that is forced.

## The two histories

In both, the outsider has met the root, and then gets the root's revocation of the leaver, with the same bytes.

1. The leaver was stolen, and the tablet is her thief's puppet. Nobody will ever take it over.
2. She left, and a successor has taken the tablet's admin over, out of the outsider's sight.

No later meeting tells them apart either, as long as its witness lacks the copies. So a refusal that covers the second never ends in the first: each theft of an admin would have every device refuse for good about all keys below her, with no cure. Refusing only where a consent to a successor is held would not help this device, which holds none, and the thief can have its puppets sign those. A revocation cannot name a successor, since its bytes are frozen, and a fact beside it does not come in a datagram.

## A check of that argument

It holds for the bug. After a complete meeting with a witness that lacks the copies, the two devices hold the same, and a refusal would never end after a theft.

It does not cover the marked test, whose device has met nobody since the revocation. A refusal until the next complete meeting would pass that, and would end. That window is still a choice, which the promise of an immediate no justifies.

## An attempt

[The patch](bug-83-refuse-until-a-meeting.patch) refuses about a cut-off key until a complete meeting after the revocation. The marked test passes with it.

But 25 of the simulator's first 100 seeds fail, where none did. Twenty-one only because the no now cites a witness, and one for the reason that the patch borrows. In three, a device that had answered goes on to refuse, since its witness has fallen. So a no would rest on a witness, where today it rests on the revocation alone. And the denial remains after any witness that lacks the copies. It was rejected.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## A second attempt: a fact of retirement

That review proposed a fact by which the revoker says that the leaver was retired in favour of a successor. [The patch](bug-83-a-fact-of-retirement.patch) reads a new kind of fact, and refuses about a cut-off key below such a leaver. It has no tool that signs one, and does not send the copies first.

- A device that holds the fact and the revocation refuses, where it denied.
- The marked test still fails. Its device gets the revocation alone, as it would from a datagram or a cut meeting, and a revocation must not wait for another fact.
- A key that nobody took over is refused for good, also on the successor's own device after three meetings with the root. That includes a stolen tablet that was left out on purpose. No fact says that the last copy has been signed, since each admin below signs her own.

So it trades a denial that ends for a refusal that does not, and both keep the key out. It was rejected.
