# Bug 503: a handover lost the flag on an undone removal

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

The leaver, or an admin below her, removed a member. Another admin's higher version listed it again. After her revocation only devices that still held the cut-off rosters flagged that. A member whom the other admin had newly added could be flagged too.

## Cause

Only the latest roster was copied. Nothing live showed that the member had been listed, and the copy looked like an edit of the other admin's version below it.

## Fix

The [earlier rosters](bug-502-a-handover-loses-the-previous-roster.md) are copied, and so are the facts of kinds 6 and 7.
If the successor is itself one of the two admins, it comes to sign both lists, which looks like a choice. So for a flagged member whom either has listed again, it signs a fact of kind 7 that it only kept the member.

## Test

The tests of flags in `library/device/handover_history.rs`.

## What it cost

A few small facts, which the plan does not list: they change no verdict. A leaver's have room for up to 4,096 facts (bug 563), and what does not fit is left out.
