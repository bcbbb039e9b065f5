# Bug 54: floods hold up honest facts and revocations

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

Beside 80 thieves, honest facts took 84 meetings. In [the worst floods that were found](flood-search.md#what-is-still-broken), a revocation took 25 round trips, and one below a thief 205.
A thief that fills its subtree stops honest work in it for as long as it is full, which the strict check's scene `flood` shows.

## Cause

There are several, and not all were traced. Huge facts hold up the rest ([bug 51](bug-51-one-huge-fact.md)). Stolen admins' keys use up a meeting's probes. Answers to enrollments go out of turn, and are charged to nobody. All keys of a subtree share its allowance.

## Fix

None yet. The known ways are to mend bug 51, to keep probes for the wider walks and vary where they begin, and to charge each answer to its enrollment's share.

## Test

The four `the_worst_flood_…` in the simulator's `floods.rs`, and two in its `stalls.rs`, are expected to fail.
