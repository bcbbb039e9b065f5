# Bug 11909: a large region's turnover overflows its bulletin

Status: fixed up to eight revocations for each of 1,000 teams. The rest is [bug 12801](bug-12801-turnover-beyond-one-fact.md).

**Found by** an independent check of the limits, on real daemons of release 0.3.0.

A depot refused 226 of 1,000 honest members. With four revocations for each admin it refused none. This is a wider case of [bug 6504](bug-6504-a-crowded-teams-newcomers-wait.md), whose cure does not help here.

**Cause.** In `revoked_members_below`, a team's share of the bulletin is four names. With more, its admin is listed in their place, and a voucher for one member takes four names too.

**Fix.** A coordinator's bulletin may fill a fact, which holds 8,192 names. One child's subtree still takes at most 4,096, so a thief's marks swell it no more than before. A root's stays at 4,096, since every device keeps it. The bytes have the same form, so depots of release 0.3.0 can read it.

**Tests.** The check's script passes, also with eight revocations for each admin. `test_its_bulletin_clears_all_members` has lost its mark. It used to ask once any member had a date, which the root's own bulletin gives before the coordinator's has come. It now waits for all of them. `bulletin_room.rs` has the shares.

**Cost.** Such a bulletin has up to 33 KB, where it had 16. It is signed twice a day, and each crosses once to every device that keeps the region's statements. On a very poor link it is as hard to move as the largest roster (bug 522). A signed request cannot carry both a full bulletin and a roster of over about 900 members.

**Its test can fail by chance,** in about 1 of 2,000 runs by calculation. A name has 4 bytes, so one of its 1,000 members can share a name with a listed key, and then gets no date from that bulletin.
