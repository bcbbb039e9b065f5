# Bug 12672: an early cut with a root refuses every key below her

Status: open (stall). A meeting is cut in its first few KB, and the two devices differ in the revocations of keys that the peer has itself enrolled or revoked. The device can then refuse all the keys below the sponsor of those keys as `not_agreed`. For a root's keys that is all that depends on her. It takes a device that lacks such a revocation, has heard of them in another order, or holds over 256 under that sponsor. The next meeting with any witness ends the refusal.

It was bred by the first message of [bug 7201](bug-7201-keys-below-a-carrier-that-are-not-named.md), whose record names it as a cost.

**Found by** an independent check of meetings, on real daemons. A gate lacked nothing, and was ahead by the revocation of one key that the root had enrolled. The root's call was cut after 1,300 to 2,800 bytes. A key of another region was then refused in 6 runs of 6.

**Cause.** A digest that differs does not show which side is ahead.

**Narrowed.** The device now also compares the peer's digest with each that it has had itself, by adding its markers under that sponsor in the order in which they came (`meeting/transfer/own_revocations.rs`). A match shows that it holds all the peer's markers there, so it can give no wrong yes. Nothing changes on the wire, and no refusal is added. The same cuts on real daemons now refuse in 0 of 18.

**Cost.** After a cut that leaves a digest differing, the device reads up to 256 enrollments for that sponsor, and up to 4,096 in all. Other meetings read nothing more.

**What is left.**

- The device is ahead, but got a revocation that the peer lacks before one that the peer has. That can also happen within the meeting, if the peer stores only some of what the device pushes before it takes its digest. Trying every subset would take too long.
- The sponsor has over 256 revoked keys of that tier. The digests of an account are compared as before too.
- The device is behind. It cannot tell which of the sponsor's keys is revoked, so it refuses them all. A stolen key that the root has enrolled can bring that about once, by revoking itself, if the root's next meeting with the device is cut early. That stops answers outside the thief's subtree until the next meeting.

| option | why not |
| --- | --- |
| Refuse only if the peer counts more markers | By reading. A device that is ahead by two and behind by one would give a wrong yes |
| Send no digest for a root's own keys | By reading. It reopens bug 7201 for the revocations that matter most |

**Tests.** The last two in `thieves/witnesses/cut_short_at_once.rs`, of which the second is marked.
