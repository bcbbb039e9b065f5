# Bug 25: one scope's conflicts hid another's from the status

Status: limit F. **A stolen coordinator can clear the flag of a roster conflict from `status`.** The thief does so by enrolling two admins, and having those settle the conflict. The query for the roster still lists the conflict. Two honest admins who settle a conflict leave the same facts. If the flag stayed in both cases, it would stay after every ordinary conflict until a root had signed a roster.

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
A team's stolen admin made up 4,100 teams with settled conflicts. `status` and the metric then showed no conflict, although another region had an open one. Ten open ones hid it as well.

## Cause
They showed the first page, by the teams' names. A page ends after 4,096 teams with settled conflicts.

## Fix
A thief's teams all lie in its scope. So beyond the first page they also show one conflict from each scope, the widest scopes first, in at most 64 looks (`meetsync-admin/src/inspector/flagged.rs`).

A thief could also clear the flag by signing a higher version. So a conflict stays while one key, not a root, is behind two of its lists, and nobody outside its subtree has signed a higher version (`trust/overridden.rs`). A key is behind its own lists. An admin whose scope is just that team is also behind those of the admins below her, since her thief can make any number. The conflict names the key as `made_by`.

## Test
`cli/flagged.rs`. In `library/trust/overridden.rs`, `…an_admin_of_its_own_making` and `a_conflict_between_a_thiefs_puppets…` failed before the rule for a team's admin.

### Tests that were replaced
`status_passes_only_so_many_settled_teams_and_says_where_to_go_on` demanded an empty status behind 4,100 settled teams. It demands the same of a page now, with the same cursor, and that the status shows the conflict.

## What it cost
If the first page is not the last, the status reads up to 64 more, each of which may pass 4,096 settled teams. It may list more than ten conflicts.
A stolen admin can still crowd out conflicts within its own scope. The cursor leads to all of them.
A conflict between a team's admin and a deputy whom she enrolled stays flagged until a coordinator or a standby signs a roster.

**What is left is forced.** A stolen coordinator can enroll two admins of a team, have them sign two lists, and have one sign a higher version. Those are exactly the facts of two honest admins who settle a conflict, as in the field guide. A flag is a function of the facts, so it stays up for both or for neither, and if for both, only a root could settle an ordinary conflict. The roster query still lists it. `a_stolen_coordinator_does_not_settle…` is expected to fail.

## The independent check
The change was read, and its tests were run again. The replaced test still demands the empty page, and more of the status.

A second check read the rule for a team's admin, and agrees that the stolen coordinator's case is forced: the facts are those of two honest admins.

## An attempt

[The patch](bug-25-blame-the-coordinator.patch) counts a coordinator as behind the lists of all admins below her, and the marked test then passes. It was rejected: that test's facts are also those of every honest conflict between two admins of a team. Each would stay flagged after it was settled, as `made_by` an innocent coordinator, until a root signed a roster of that team. One stolen team admin could have her blamed at will.

The thief gains nothing by the conflict, since it can sign the higher version without one.
