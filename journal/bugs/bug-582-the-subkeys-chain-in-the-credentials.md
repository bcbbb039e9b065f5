# Bug 582: a cut-off carrier that was also a subkey lost its chain as a member

Status: fixed

**Found by:** an independent check of the fixes of bugs 490 to 495, on real daemons.

## How it showed
As [bug 492](bug-492-a-carrier-that-is-also-a-subkey.md), after a restart and a compaction, or after a wipe.

## Cause
Its credentials were rewritten with its only live chain, the subkey's. A compaction kept only the chain that the device was opened with.

## Fix
Its own credentials have its best chain as a member, even if that is cut off, and a compaction keeps that chain (`own_chain_as_member`).

## Test
`thieves/witnesses/refused.rs`: `a_cut_off_carrier_that_is_a_subkey_keeps_…`.

## What it cost
A compaction leaves up to eight more enrollments.
