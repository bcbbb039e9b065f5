# Bug 10800: heads take every short meeting of a device that cannot answer yet

Status: fixed before any release. A device that could not answer about all teams compared heads ahead of other facts in every meeting. If those were too short for that, it caught up far more slowly or not at all.

**Bred by** [heads first](../decisions/heads-first.md), which was measured on single meetings. [An independent check](../checks/check-of-the-last-five-rules.md) repeated them.

The figures are the meetings until the device that is behind holds everything, when it dials and when it listens, in virtual time with 400 teams. The search stopped at 30.

| link, meeting | facts | no heads | heads in each | history does not wait | heads in the first only | in the 1st, 2nd, 4th, 8th... |
| --- | --- | --- | --- | --- | --- | --- |
| poor, 2 s | 120 | 3; 3 | 22; 16 facts after 30 | 3; 5 | 4; 6 | 5; 9 |
| poor, 3 s | 360 | 5; 6 | 11; over 30 | 5; 7 | 6; 7 | 8; 9 |
| weak, 1 s | 600 | 6; 8 | 11; 22 | 6; 9 | 7; 9 | 9; 11 |

If history does not wait, the gain of heads first is gone too. Heads in the first meeting only would waste a device's one try on a glimpse of a peer. Taking turns fails if two devices are out of step. **So the last column was chosen.** Each device counts its own tries, and starts again once an agreement reaches nearly all teams.

**What is left.** A thief that calls often can use up a device's tries. That delays heads and never facts. On the poor link, meetings of 2 s converge badly above about 300 facts, with or without heads.

**Tests.** `meetings_that_are_too_short_for_the_heads_still_move_the_facts` and `once_it_has_been_able_to_answer_its_earlier_tries_do_not_count`. `no_cut_gives_a_wrong_roster` counted on heads in each of one device's meetings, and now also cuts a fresh device's at each point.
