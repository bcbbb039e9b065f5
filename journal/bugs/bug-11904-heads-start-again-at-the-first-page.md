# Bug 11904: heads start again at the first page in each meeting

Status: fixed.

**Found by** an independent check of backlogs, on real daemons of release 0.3.0.

In a network of 3,200 teams, a device was asked about 457 after each of six meetings of 4 s. It refused 334, 283, 253, 241, 233 and 233. With equal peers it refused none after the fourth.

**Cause.** One new head makes a page differ, and pages were asked for in the same order each time, whatever the device could answer for already. A partial device began at a drawn page. It then often lacked the pages of the root and the coordinator, which an answer needs from the same meeting.

**Fix.** Pages with a team that no recent agreement reaches go first, each behind the pages of the admins above it (`heads/order.rs`). A flood's pages stay last. These are the refused teams of 2,400 in the test, after each meeting of 4 s on the weak link, with the device as the dialer:

| | before | now |
| --- | --- | --- |
| a whole device | 1,706, 1,315, 1,277, 1,261, 1,259, 1,258, 1,061 | 1,706, 1,322, 931, 561, 225, 0 |
| a phone | 2,400, 2,400, 1,722, 1,722, 991, 991, 0 | 1,792, 1,423, 1,069, 796, 553, 0 |

**Tried as well.** The side that is ahead kept its own lists back until it had served eight times the heads that it wanted. That saved a phone one meeting of six, and a whole device none. It was left out, since those lists also carry the phone's removals.

**Tests.** The two in `meetings/right_roster/far_behind.rs`.

**Cost.** While a device refuses some teams, a new head of a team that it answers for comes behind those teams' heads. The latest removals are named apart, and do not wait.
