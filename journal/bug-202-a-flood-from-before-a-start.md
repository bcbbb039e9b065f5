# Bug 202: after a start, a thief's flood goes on the radio before honest revocations

**Found by:** an independent check of the fix of [bug 135](bug-135-a-start-silences-the-radio.md).

## How it showed

A root revoked five tablets, and then heard of 60 revocations by a stolen admin. After a restart, three of the five were first sent as datagrams 63 to 65. With no restart the subtrees take turns, as [the promises](../docs/promises.md) say.

## Cause

What is held at a start falls due one in a turn, by its place in `recently_revoked`. That list is fair only for the first few of a subtree, and the subtrees take turns only among those that are due.

## Why it is open

It is a delay of about 256 turns at most for each start, and was longer before bug 135 was fixed. The places could come from `recently_revoked_in_turns`, but that goes by arrival and not by date, and the places also set the repeats. There was no time to try that and have it checked.

## Test

`test_a_flood_from_before_a_restart_…` in `processes/test_modem.py` is expected to fail, and its control passes.
