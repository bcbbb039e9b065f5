# Bug 177: a thief's rosters, sent unasked, held up the orphans in every meeting

Status: fixed

**Found by:** an independent check of the fix of bug 105, which caused it.

## How it showed

Two real daemons were full of a thief's junk, and both held its two rosters of 900 members. Their link was slow, and was cut after 20 KB. Another team's orphan did not cross in three meetings. With small rosters it crossed in the first.

## Cause

Both sides sent [those rosters](bug-105-a-thief-uses-up-the-samples.md) as soon as the subtree was left out. Each message of the orphans' round then queued behind them.

## Fix

They are queued only once the orphans have crossed (`Exchange::send_facts`).

## Test

`a_thiefs_unasked_rosters_hold_up_no_unattached_revocation` in `no_room/held_back.rs`. Without the fix the orphan takes 54 round trips in place of 11. On the real daemons it now crosses in the first meeting.

## What it cost

A meeting that leaves a subtree out ends one or two round trips later, and one that is cut early is likelier to lack those rosters. An independent check only read the fix, for a meeting in which the rosters and the orphans wait for each other, and found none.

## What is left

A thief can still make the end of each such meeting long: 64 KiB each way for each full subtree, which was 14 s at 80 kbit/s. An honest roster costs about 200 bytes if the peer holds the one before.
Rosters that the peer lacks, and that the meeting finds, still go before the orphans: with a thief's large facts in both directions an orphan took 7 s at that speed.
A meeting that ends while the leader is still asking can be called partial though no orphan has crossed. Nobody catches up by it. That is [bug 216](bug-216-partial-before-the-orphans.md).
