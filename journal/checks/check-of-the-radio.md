# An independent check of the radio's budget, crowds and the home's standing in

It found no wrong yes and no loss. Of bugs 1540 to 1545, two are fixed and four cost time, battery or bytes. All ran in the optimized development build, on a loaded machine.

## [The radio's budget](../decisions/radio-budget.md)

| tried | came of it |
| --- | --- |
| 13 daemons and a root's rosters, for 780 s | 1,966 meetings and 25 MB a day. A revocation was at all within 2 s |
| the same with an admin's rosters, for 400 s after 300 s of the same traffic | 1,717 meetings and 8 MB |
| ten of the 13 keep one of three scopes, for 500 s | 1,721 meetings and 9 MB. A first run gave 3,575 and 16 MB. Its window also held three teams' first rosters, which go to all at once, and so counted as 432 such changes a day |
| a depot that cannot call | [bug 1540](../bugs/bug-1540-a-depot-waits-for-every-neighbour.md), fixed |
| a thief who keeps the beacons apart, on a virtual clock | [bug 1541](../bugs/bug-1541-beacons-pass-the-quota.md) |
| many honest revocations in a region, on the schedule alone | [bug 1542](../bugs/bug-1542-an-honest-region-uses-up-its-quota.md) |
| a relay that counts a metered link's bytes | [bug 1543](../bugs/bug-1543-a-backlog-on-a-metered-link.md) |
| a new daemon that lists a peer with 3,600 facts | It had them in its first try, within a second |

No schedule can bring the 25 MB to 15: those are the facts themselves, 600 bytes each, received once and sent once.

Not run: a real radio, forged beacons, a thief who calls or cuts meetings, and a device that is a week behind. By the code a cut meeting is taken up again outside the budget, so catching up is not rationed.
Restarts renew the quotas, and each start dials every peer anyway. An app that is killed twelve times a day thus gives a thief about twelve quotas.

**Second opinion.** The note `metered` is needed, since an app is killed many times a day, and nothing rests on it if it is lost. The token bucket is the simplest bound there is.
The four quotas and the rumors are much mechanism, and on Bluetooth they buy little against a thief. They do bound a local network, so we left them.

## [Crowds](../decisions/live-thief.md)

In 250 random stories on the standard link, one honest revocation was buried under later ones and a flood: of one thief, of six, or of five small ones that made the honest region the crowd. A fifth of the devices were partial. Each story ran with and without the second sketch.
Every meeting ran to its end, and whole devices then held the same.

| round trips until the revocation had crossed | median | 90% | worst |
| --- | --- | --- | --- |
| without | 3.1 | 3.9 | 4.1 |
| with | 2.8 | 4.8 | 9.2 |

So a wrong guess costs up to five round trips, and not half of one. The worst stories have six thieves, or the region as the crowd, and a key that was enrolled late. We suspect that the first questions, which do not wait for the second sketch, fill the link before the names. That is not traced, and nothing was changed.

3,000 calls sent `Apart`, `Probe` and `Revoked` in random orders, with empty, repeated and unknown crowds and no announcement. None caused a panic, changed the store or drew more than 3.2 KB.
Real daemons of both releases converged under six floods, but for [bug 1545](../bugs/bug-1545-a-partial-device-and-0.1.0-beside-a-flood.md), which is fixed.

**Second opinion.** The message has a fixed size, comes once and changes only the order of the work. Leaving the crowds out of the announced sketch would need no message, but the two sides could not agree on them.

## [The home](../bugs/bug-1340-a-failed-fill-of-the-second-copy.md)

A daemon was handed a revocation while its syncs failed, and was killed.

| the syncs fail for | the writes land | only those to a file's start land |
| --- | --- | --- |
| the second folder | it answers | it answers |
| both folders | it answers | the alarm, rightly |
| only the home's two files | it answers | the alarm, although the log has the revocation, as in [bug 992](../bugs/bug-992-an-alarm-for-a-stored-record.md) |

A provisioned daemon had a bad sector under a revocation at its first start. It showed nothing until it had repaired its store, in 2 s. After a wipe, none of the 300 keys that it had shown got a yes.

A lost second copy on a full disk at 3 million facts is [bug 1544](../bugs/bug-1544-slow-starts-while-the-home-stands-in.md).

No test was restated. Two steps of the tests in `uncopied.rs` became functions.
