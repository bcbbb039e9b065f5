# Bug 33: a handover copied a subkey's enrollment

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

The thief of a leaver's key enrolled a tablet of its own a second time, as a subkey. After the handover that tablet could act for every team that listed the successor, even outside the leaver's scope.

## Cause

Every enrollment of a consenting key was copied. A subkey acts as its sponsor, so its copy does not say what the original said.

## Fix

A takeover copies no subkey's enrollment. The documents already said that a leaver's own subkeys fall with it.

## Test

`library/answers/handover.rs::a_stolen_leaver_gets_no_key_into_a_team_outside_its_scope`.

## What it cost

Nothing. A copy that an earlier release made stays until that key is revoked.

## The independent check

The reproduction was run again, and the other ways to a copy were read: a device that follows copies only its own subkeys, which act as itself. Nothing was found.
