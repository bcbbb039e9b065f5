# Bug 8702: the status is clear although the only complete meeting was with a witness that has a gap

Status: fixed

**Found by** the simulator's seed 65 of `--behind`. It was first blamed on the fix of bug 6311, but no subtree is full in that seed. The flaw is as old as [the gap](../decisions/the-gap.md), and a change in the messages made the seed reach it.

A phone had one complete meeting, with a witness that had a gap and so spoke for no team. A second meeting was under way. The status said that every question is answered, and the phone rightly refused about a team.

**Cause.** A gap stands for the empty scope, and the status asked only about that scope's own roster. The second meeting had settled the roots' rosters, which was enough for that. An admin that a witness lacks stands for her scope in the same way.

**Fix.** If the complete meeting's witness lacks a whole scope, the status is clear only once other witnesses have agreed on everything (`any_scope_without_witness`). No answer changes.

**Tests.** That seed, whose trace is the same up to the failure, and `a_neighbours_status_is_not_clear_until_another_witness_has_spoken_for_every_team`.
