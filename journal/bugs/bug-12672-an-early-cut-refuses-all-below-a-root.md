# Bug 12672: an early cut with a root refuses every key below her

Status: open (stall). A meeting is cut in its first few KB, and the two devices differ in the revocations of keys that the peer has itself enrolled or revoked. The device can then refuse all the keys below the sponsor of those keys as `not_agreed`, and the teams whose rosters they have signed. For a root's keys that is all that depends on her. It takes a difference of two or more keys under one sponsor, or of one whose enrollment the device lacks. The next meeting with any witness ends the refusal.

It was bred by the first message of [bug 7201](bug-7201-keys-below-a-carrier-that-are-not-named.md), whose record names it as a cost.

**Found by** an independent check of meetings, on real daemons. A gate lacked nothing, and was ahead by the revocation of one key that the root had enrolled. The root's call was cut after 1,300 to 2,800 bytes. A key of another region was then refused in 6 runs of 6.

**Cause.** A digest that differs does not show which side is ahead.

**Narrowed once.** The device also compares the peer's digest with each that it has had itself, by adding its markers under that sponsor in the order in which they came. A match shows that it holds all the peer's markers there. The same cuts on real daemons then refused in 0 of 18.

That left a thief's case. A stolen key that the root had enrolled could revoke itself, and a device that lacked this one revocation after an early cut refused all the root's keys.

**Narrowed again.** Outside its own subtree a stolen key can add only one marker, its own. So the device now works out a difference of one key (`meeting/transfer/short_sum.rs`). The eight bytes of the short digest are no longer a hash of the sum, but four of its 16-bit numbers, which the meeting's salt chooses. Such digests can be subtracted. The device accepts any set that it has had, with one marker more or less, for each key that it knows the sponsor to have enrolled. If that key is not revoked here, it is refused as if the peer had named it. No other key is. A set that is recognised also settles the account's digest for that sponsor, so the limit of 256 revoked keys is gone.

**The chance of a wrong match.** The device tries at most about 2^12 sets with 2^13 steps, against 64 bits. That is 2^-39 at the worst, and about 2^-52 for 20 revoked keys among 200. Only a sponsor's own thief can choose many markers there, and she does not know beforehand which 4 of the 1,024 numbers will count. The salt comes from the handshake, so both sides contribute to it.

**Cost.** No byte is added, and no refusal. But the wider refusal had hidden some wrong yeses on the roster of the one key, which is [bug 13420](bug-13420-the-roster-of-a-reported-admin.md). After a cut that leaves a digest differing, the device reads up to 4,096 enrollments in all, for the smallest sponsors first. If the reads run out before a match, it refuses all that sponsor's keys. Other meetings read nothing more.

**What is left.**

- The device lacks the enrollment of the one key. It cannot try a key that it does not know. So a stolen key can still stop answers outside its subtree once, until the next meeting: if it revokes itself, the root hears of that before the device hears of its enrollment, and their meeting is cut early.
- The two differ by two or more keys, apart from the latest that only the device has. One of those can be a thief's. Any digest of a fixed size has such an edge.
- The differing sponsors have more keys than the reads cover.
- The sponsor has only the account's digest, which release 0.3.0 has fixed as a hash. That is so if the peer runs that release, or has revoked no key there itself, and the sponsor's revoked keys do not fit 256 names. That digest also refuses for as long as the meeting runs and the marker has not crossed.

These options were weighed by reading:

| option | why not |
| --- | --- |
| Refuse only if the peer counts more markers | A device that is ahead by two and behind by one would give a wrong yes |
| Send no digest for a root's own keys | It reopens bug 7201 for the revocations that matter most |
| Leave the keys that have revoked themselves out of the digest | It needs a further sum in the index. And the two sides can hold different revocations of one key, and would then differ |
| Add the first cell of a sketch, in 12 bytes | That would show an unknown key too. But a stolen sponsor can forge the cell, and so hide the revocation of a key below her |
| Keep the hash, and try each set with each key | Up to 2^25 hashes of 2 KB after one cut |

**Tests.** The last four in `thieves/witnesses/cut_short_at_once.rs`. The one with hundreds of revoked keys has lost its mark, and the one with an unknown enrollment is marked.
