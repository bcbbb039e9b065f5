# Bug 10001: a removal below a conflict does not cross a partial device

Status: open (wrong yes). **A removal just below a roster conflict.** A device with `keep` passes on only each admin's latest roster for a team of another scope. If those are in conflict, the version that is in force below them does not cross, even if it removes a member. The receiver goes on allowing that member until it meets a device that keeps the team and holds that version. Have an admin who holds all versions settle the conflict.

**Found by** an independent check, in 24 of 191,000 answers. A device got the two rosters of version 9 from a partial peer that also held version 6, and went on answering version 4 on an earlier witness. That answer names its witness, and its age is true. A partial device of release 0.2.0 passed on no roster of another scope at all.

## Tried, and taken out again

[The patch](bug-10001-refuse-below-a-conflict.patch) counts no agreement that is older than a conflict at the top, once a witness that does not keep the team has been met since. The device then refuses as `not_agreed` until its next witness that keeps the team. It was in the product from `eb951f78` until shortly before release 0.3.0, so both small fleets and most of the check of that release ran with it.

| | without it | with it |
| --- | --- | --- |
| answers that differed from the twin's below a conflict, in the part `regions`: its author's runs | 5 and 16 | 24 |
| the same in the independent check | 33 | 11 |
| honest refusals that the history checker fails, with no thief and no old peer | none of this kind | 4 in `phones_full`, and 1 in a run of `test_real_run.py` |

The wrong answers come in a few episodes, so those counts show no clear gain. What the rule left: the next witness that keeps the team often lacks the version too, and a device that already held the conflict does not refuse.
Its cost was certain. After any ordinary conflict that came by a phone, a whole device stopped answering for that team, although it had just finished a meeting with a whole witness. The checker fails that, and keeping the rule would have taken a new excuse in the judge.

**Not built.** Sending the versions down to the one in force along with conflicting heads would end most of this with no refusal. A partial device holds such a version only if it was a head there once, and no compaction has followed.

**Tests.** `a_conflict_that_comes_as_heads_ends_the_answers_from_below_it` and `a_removal_below_a_conflict_counts_even_if_the_next_witness_lacks_it` are marked. The first passes with the patch.
