# Bug 216: a meeting is called partial before any orphan has crossed

Status: fixed

**Found by:** reading, beside the fix of bug 177. An independent check staged it.

## How it showed

On real daemons, one side held 450 new enrollments of one team, and an orphan of another. A relay cut the link after 8 or 10 KB. Three of five such meetings were `partial`, and named only the first team's admin. The orphan's key was still unknown on the other side. A whole meeting brought it.
[Promise 2](../../docs/behaviour.md#2-a-complete-meeting-leaves-the-same-accepted-facts-and-the-same-verdicts) gives a partial meeting the same revoked keys outside the subtrees that it names. If a live sponsor then enrolls the key, a yes can follow as in [bug 13](bug-13-revocations-left-behind.md).

## Cause

The orphans cross once the leader has stopped asking, and `Exchange::owes_unattached` owed none before that.

## Fix

Such a meeting is now cut, unless the two are known to hold the same orphans. Once something but not all is agreed, each side tells a fingerprint of its orphans (`Held`), and tells it again whenever a sponsor's fall or an enrollment changes them.

A first try told it only when a few subtrees were left. It then waited behind a flood, and `a_meeting_that_is_cut_inside_a_flood_ends_partial` failed. Two simpler rules were rejected. Swapping the orphans earlier would let a revoked thief's flood slow honest facts. Comparing all revoked keys would call every meeting cut that ends inside a flood of revocations.

The list of orphans is now kept up to date during a meeting. So a sponsor's fall is followed through the keys below it, and only one with over 1,024 of those has all marks scanned again. Before, each revoked device did.

## Test

`a_partial_meeting_brings_an_orphan_…` in `thieves/revocations_cross/carried/midway.rs`, which was expected to fail, and is unchanged. `a_meeting_that_ends_early_is_partial_only_if_…` beside it demands that a meeting is still partial if the orphans are the same. `frozen/wire/orphans.rs` has the new message.

## What it cost

One small message each way in most meetings in which something differs. The first of those after a start scans the marks, which only one with differing revocations did. That was not timed.
A meeting that ends early is `cut` if the orphans differ, even if only in a thief's. It keeps what crossed, and its agreements count as before.

## The independent check

On real daemons, a relay cut meetings inside a backlog, after 18 lengths from 3 to 29 KB. All were `cut` if one side lacked an orphan, also where a sponsor's fall made it one in that meeting. All were `partial` if both held it.
The upkeep of the list of orphans was only read. The frozen messages have only gained one.
