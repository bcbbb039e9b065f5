# Bug 12803: a conflict below the roster in force is not flagged until the backlog has crossed

Status: open (wrong answer). **A roster conflict that lies in a backlog.** After a short meeting, a device that is far behind gives the right roster in force, but does not yet flag a conflict at a lower version. No yes or no depends on that. Let it finish a meeting before you look for conflicts.

**Found by** a reading of [the decision on heads](../decisions/heads.md#what-is-left), which admits it. It is against promise 5, and was on no list.

**Cause.** An answer needs only the team's rosters from the one in force upwards, or its heads. The device flags every conflict among the facts that it holds.

**Test.** `a_conflict_below_the_roster_in_force_is_flagged_with_the_answer` in `meetings/right_roster/heads.rs` is marked.

**Tried, and undone.** [The patch](bug-12803-wait-for-the-history.patch) gives a roster only once all its team's versions are agreed. The marked test then passes. But 19 of the other 25 tests of heads fail, since that takes away what heads are for: a device that is far behind gives no roster until its backlog has crossed.

**Not built.** The conflicts could travel with the heads, as the rosters below a conflict at the top do. A team can have any number of old ones, so that needs a cap, and beyond it the flag would be missing as it is now. A team's list of conflicts could also say that it may be incomplete, which is only a warning.
