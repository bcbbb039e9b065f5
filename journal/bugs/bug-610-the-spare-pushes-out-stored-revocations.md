# Bug 610: a thief's junk in the spare pushes stored revocations out of a handover

Status: fixed

**Found by:** an independent check of the fix of [bug 580](bug-580-the-spare-was-not-passed-on.md), which caused it.

## How it showed

A carrier had stored 200 revocations. Its disk then took no more, and over a hundred that a thief had signed for its own keys waited in its spare.
It called a tablet that could not read its store. After the repair, and a meeting with a witness that had not heard, the tablet said yes for 88 of the 200. Before that fix it said yes for none.
A peer of an earlier release that refused such a carrier still said yes for 14 of 30 stored ones, after a second call too.

## Cause

`final_revocations` gave the spare every second of its 224 places, whoever paid for the entries. Such a peer hears no last words, which would make up for that.

## Fix

The stored ones go first, and the spare gets the places that are left. So it is with the first 2,048 names of the last words. What has no place there is named at the head of the next turn.

## Test

`test_junk_in_the_spare_pushes_out_…` in `test_passing_on.py`. `they_reach_a_refuser_also_behind_…` in `thieves/wrong_yes/unstored.rs` guards the next turn.

## What it cost

A peer that hears no last words gets nothing from the spare of a carrier whose stored ones fill all its places: 224, or about 32 if it is a refuser of an earlier release. That was so before bug 580's fix too.
