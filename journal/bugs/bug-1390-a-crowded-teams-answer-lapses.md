# Bug 1390: a crowded team's answer lapses after unrelated facts

Status: fixed, in the judge

**Fixed, in the judge.** It is a refusal, and no wrong yes.

Seed 58 with `--bulletins` was the only one of the first 199 that failed. A device had given a team's roster, took some facts that had nothing to do with that team, and then refused as `not_agreed`. No bulletin plays a part: the new events only dealt a new story.

The refusal comes from `any_enrolled_since`, which gives up after `Caps::status_records` records since the last complete meeting. An answer gets there only if the team has more admins and more conflicts than `Caps::team_admins`, so that the rosters which decide cannot be listed.
The seed has both caps at 4 or less. With `status_records` at its usual 4,096, and all else the same, it passes.

With the usual caps it takes a thief who gives one team over 256 admins and 256 conflicts, and then 4,096 facts with no complete meeting. Only that team is refused, until the next complete meeting.
So either the judge must learn of this cap, or the search must use the index, and skip the records that enroll nobody. The judge [now knows the cap](../checks/failing-seeds.md#where-the-judge-was-wrong), since such a thief can silence that team anyway (limit E).
The seed's test has lost its mark, and is now `a_refusal_about_a_team_with_many_conflicts_has_a_cause`.
