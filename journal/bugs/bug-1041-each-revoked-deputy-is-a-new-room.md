# Bug 1041: each deputy that a thief revokes is a new room for orphans

Status: fixed

**Found by:** an independent check of the fix for [bug 314](bug-314-a-cut-off-carriers-teammate.md). No release had it.

## How it showed

A stolen admin, not yet revoked, enrolled 24 deputies and revoked them. Each signed 32 revocations of made-up keys, and a cut-off puppet handed those over. The victim stored all 768, where the thief's room for orphans is 256.

## Cause

Each fallen subtree has 32 places. A thief can make any number of those subtrees, which was harmless while each place needed an enrollment that its allowance had paid for. The revocation of an unknown key needs none, so two paid facts bought 32 free ones.

## Fix

Such a revocation also needs a place in the room that every other unpaid orphan needs. That is no new bound.

## Test

`a_thief_that_revokes_its_own_deputies_plants_no_more_than_its_room_for_unattached_revocations`.
