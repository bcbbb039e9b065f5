# Bug 774: a device refuses a carrier for its admin's revocation, and then forgets that

Status: fixed

**Found by:** a tester of the core.

## How it showed

A carrier held the revocation of its own admin, and met a tablet that had never heard of that admin. The tablet refused it, for the revocation on the chain that it showed. The admin's thief then called the tablet, got a full meeting, and was trusted. It took no fault.

## Cause

A chain that a peer shows was stored only if it was live. The revocation was then one of an unknown key, and was dropped.

## Fix

`admission::fall_shown`: the enrollments down to the highest revoked key are stored with its revocation, in one group, if no key above has fallen here. They count against the allowance as usual. A thief gains nothing: had it left the revocation out, those enrollments would have been taken anyway.

An independent check found that a carrier which had been handed over showed only its first fallen chain. It now shows up to eight.

## Test

`test_the_tablet_learns_of_the_admin_only_from_the_chain`, and `test_the_carrier_has_an_older_chain_that_fell_too`.

`a_peer_that_shows_its_own_revocation_gets_no_meeting_though_that_is_not_stored` pinned the bug. Its replacement expects a valid revocation to be stored, and the old refusal for a forged one.

## What it cost

One commit in the first such meeting.

A device of an earlier release still forgets such a revocation.

The history checker then failed a run, in which a stranger called a revoked device and kept that device's own revocation. A shown chain has always had it, and the caller used to drop it. The judge now allows a revocation of a key on the called device's own chains.

## Ended

A device of an earlier release is now no witness, so no yes here rests on what it forgot: see [older peers](../decisions/older-peers.md).
