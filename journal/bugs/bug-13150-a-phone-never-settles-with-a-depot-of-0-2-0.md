# Bug 13150: a phone never settled its own team with a depot of release 0.2.0

Status: fixed.

**Found by** the part `phones_mixed` of `scripts/check-promises`. Four meetings that a phone had dialed to release 0.2.0 left admins unsettled. Staged on real daemons, it was worse. With 30 devices of a root in the team, and 30 admins above it with 20 subkeys each, every meeting was cut. After a restart the phone refused about its own team, however often it met that depot. No answer was wrong.

**Bred by** the fix of [bug 10802](bug-10802-history-ahead-of-the-members.md). A phone of release 0.3.0 finishes the same meetings.

**Cause.** Release 0.2.0 takes the phone to keep those admins' whole subtrees, so its spans mix the team's rosters with subkeys that the phone does not keep. The phone now declines those, and so the span fails. When the leader asked it to divide the span, the phone held too little there to have any cuts, and sent its list again. In the end the leader gave the span up, with the part that the phone keeps.

**Fix.** A follower that is asked to divide a span cuts it around what both sides keep, even if it has no cuts of its own. After a failure the leader joins no parts that differ, so the kept ones are agreed. To acknowledge the unkept facts again would bring back bug 10802.

A second opinion asked about a lying leader. By reading, each question still gets one answer of at most 129 parts, which any leader can already get by asking to divide a large span.

**Test.** `test_a_meeting_settles_a_team_with_many_admins_above_it`, with the real release 0.2.0. It fails without the fix.

**Cost.** No refusal. The old depot still sends the unkept facts, and sends them again when their span has failed. These are the bytes that the phone receives in a meeting with no news:

| admins above the team | phone of 0.3.0 | before the fix | now | now, with a depot of 0.3.0 |
| --- | --- | --- | --- | --- |
| 10 | 12 KB | 12 KB | 12 KB | 1.5 KB |
| 30 | 150 KB | 1.0 MB, cut | 0.7 MB | 1.5 KB |
| 60 | 300 KB | 1.7 MB, cut | 0.8 MB | 1.5 KB |

That rest belongs to [bug 7102](bug-7102-an-earlier-depot-resends-the-network.md).
