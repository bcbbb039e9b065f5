# Bug 202: after a start, a thief's flood goes on the radio before honest revocations

Status: fixed

**Found by:** an independent check of the fix of [bug 135](bug-135-a-start-silences-the-radio.md).

## How it showed

A root revoked five tablets, and then heard of 60 revocations by a stolen admin. After a restart, three of the five were first sent as datagrams 63 to 65. With no restart the subtrees take turns, as [the promises](../../docs/behaviour.md) say.

## Cause

What is held at a start fell due one in a turn, by its place in `recently_revoked`. That list is fair only for the first few of a subtree, and the subtrees take turns only among those that are due.

## Fix

A start puts them in the order in which subtrees take turns at every level, with a key ahead of those below it.

## Test

`test_a_flood_from_before_a_restart_…` in `processes/converging/test_modem.py`, which was expected to fail, and is unchanged.

## What it cost

Nothing.

## The independent check

The test passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. The check also spread the flood over eight admins below the thief, and put three of the five tablets below an honest admin.
After a restart all five were among the first 10 datagrams, and among the first 12 with no restart. Without the fix those three were not among the first 20. Each was run once.
