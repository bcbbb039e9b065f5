# Bug 54: floods hold up honest facts and revocations

Status: open (stall). If a stolen admin has filled a subtree with junk, honest facts in that subtree do not cross either. Revoke her.

**Found by:** an independent tester of meetings.

**Partly fixed.** No saved flood keeps anything out any more. Honest work in a full subtree still stops.

## How it showed

Beside 80 thieves, honest facts took 84 meetings. In [the worst floods that were found](../decisions/flood-search.md#what-is-still-broken), a revocation took 25 round trips, and one below a thief 205.
A thief that fills its subtree stops honest work in it for as long as it is full, which the strict check's scene `flood` shows.

## Cause

There are several, and not all were traced. Huge facts hold up the rest ([bug 51](bug-51-one-huge-fact.md)). Stolen admins' keys use up a meeting's probes. Answers to enrollments go out of turn, and are charged to nobody. All keys of a subtree share its allowance.

## Fix

- The fix of bug 51 lets honest facts pass the huge ones.
- The first step of each walk no longer counts against a meeting's probes (`meeting/probe.rs`). Ten stolen admins' first steps had used them up, so the walk through the region ended before the target's team. The room for answers has grown to match.

| flood | before | now | limit |
| --- | --- | --- | --- |
| `honest-facts` (80 thieves) | not within 12 s | 0.9 s | 2 s |
| `revocation-below-thief` | 205 round trips at `d65c0dc`, and 97 with the fixes of bugs 50 to 53 | 48 | 60 |
| the same with six times the junk | 256 and 314 with those fixes | 52 and 50 | |
| `other-revocation` | 24.7 round trips | 24.5 | 8 |
| `slowdown-once-revoked` | 6.25 round trips more | 6.2 | 0.5 |

## What is left

- **The last two rows are slow, and no stall.** The revocation is in force after 1.2 s of the first meeting, and beside the revoked thieves all honest facts cross in 0.8 s. They were not traced. A later replay of `slowdown-once-revoked` takes 0.02 round trips more, so its test is no longer marked. That came with [solving the short sketch](../decisions/solving-the-short-sketch.md) or a change beside it, and was not traced.
- **A full subtree.** For a key that a device first hears of after the theft, this is forced: its enrollment and facts are the same bytes as a puppet's, so a bounded disk must decline some. For a key that it knew before, it is not: room could be kept for it. That was not tried. Revoking the thief or raising the allowance cures it.
- **Not tried:** charging answers to enrollments to their share. Thieves with puppets on several levels can probably still use up the probes. No new search for floods was run.

## Test

Two `the_worst_flood_…` in the simulator's `floods.rs`, and the two in its `stalls.rs`, pass unchanged. The other two in `floods.rs` are expected to fail, and so is `a_tablet_that_was_known_before_its_admin_filled_the_subtree_goes_on_working` in `meetings/bounded_floods/allowances.rs`. So is `a_stolen_deputy_leaves_room_for_the_rest_of_its_team` there, whose control with a stolen tablet passes.

## What it cost

Beside floods, a meeting asks about up to 6,144 more keys, at 8 bytes each.

## The independent check

The change to the probes was only read, and the saved floods were replayed. The queue of one meeting can now hold 18,432 facts, which by its own estimate can be more than the 16 MiB of all meetings. The meeting would then be cut. That was not staged.
It was staged later, as [bug 261](bug-261-a-queue-beyond-the-budget.md).

## Why no room is kept for the keys that were known before

This is an argument. Only the smaller allowance for a deputy was tried, as below.

- **Below a stolen admin, it would protect nothing.** That is the case of the test and of the strict check's `flood`. The admin enrolled those keys, so it can revoke each, for good, with 206 bytes that need no room. No rule of allowances keeps a tablet working against its own stolen sponsor. Only the thief's revocation and a new sponsor do.
- **Beside a thief, it would.** A stolen deputy has as large an allowance as its team, and eight stolen tablets have between them. Either fills the team, whose honest work and answers then stop until they are revoked. No key can be promised its whole allowance, since a team may have any number of keys and a bounded size.
  But a smaller share for the keys that a device has known longest is possible, and so is a smaller allowance for a deputy. Both would make an honest team refuse sooner, also in stores that exist. This part is not forced, and is open.

## A smaller allowance for a deputy

**One deputy's filling of its team is not forced.** In a trial, an admin's floor and share were halved for each admin above it with the same kind of allowance, as what it is forgiven is already. A stated figure was left as it is.
The deputy's test then passed, and so did that of bug 355. Of about a hundred other tests of allowances, two failed, both because they need one deputy to fill its team: `a_revocation_makes_room_for_the_rest_of_its_own_commit` and `revoking_the_deputy_that_filled_a_team_…`. No other suite was run.

The trial was not kept, since there was no time to make it sound:

- An admin's allowance must be at least 150 KB, or a roster can be declined before the device refuses. Halving takes small settings below that, so it needs a floor.
- Those two tests need two deputies, and others that use a deputy may pass without reaching a full team any more.
- The simulator's accounts, the history checker's `could_fill` and the forecast that `enroll` prints each have the old figure.

It would also mend only a part. A full deputy with the team's scope still stops the answers about that team's roster, which it could change anyway. Two stolen deputies still fill the team, and an honest deputy with over 32 MB would need a raise.

## The deputy's allowance is halved

The trial was made sound, and kept (`ingest/allowance.rs`). An admin's floor and share are halved for each admin of its kind above it, down to a device's allowance or 150 KB, whichever is more. A stated figure stands.
Without that floor the search for subtrees that lack room would have had to visit every team of over 750 KB, and it now visits those of over 6 MB. The simulator's accounts and the forecast of `enroll` have the new figure. Two stolen deputies still fill a team.

`a_stolen_deputy_leaves_room_…` passes unchanged. `revoking_the_deputy_that_filled_a_team_…` and `a_deputys_own_false_account_…` need one deputy to fill its team, so its enrollment now states 1 MB. Nothing else in them has changed.

## A revocation beside the worst flood

It now takes 1.9 round trips: see [many revocations](../decisions/many-revocations.md). `the_worst_flood_does_not_hold_up_a_revocation_beside_it` has lost its mark, and is otherwise unchanged.

## Honest facts beside two saved floods

`huge-facts-overdue` and `own-revocation` now meet the limit of 2 s: see [what one live thief costs](../decisions/live-thief.md).
