# Bug 686: an honest spare crosses too slowly for a short meeting

Status: fixed by the home

**Found by:** an independent check of the fix of [bug 700](bug-700-a-live-thiefs-junk-goes-first.md), which caused it.

## How it showed

60 revocations wait in a carrier's spare. It dials a tablet for 3 s, at 60 kbit/s and 300 ms for a round trip. The tablet then said yes for 39 of those keys. Before that fix it did for none.

## Cause

One message of 1 KiB went for each `Probe`, also if nothing else needed the link.

## Fix

The pace is there so that junk cannot hold up the search for stored revocations. So once all is agreed and the orphans are swapped, up to 22 KiB go at once. The peer answers each message with a `Probe`, which keeps that many under way. The wire is unchanged.

## Test

`an_honest_spare_crosses_in_few_round_trips` in `thieves/wrong_yes/unstored_junk.rs`.

## What it cost

A revocation that reaches the carrier after that moment can wait behind those 22 KiB.

**Left:** while the stores still differ, or a subtree is left out, the spare keeps its slow pace. The carrier cannot tell it from junk, and a window that grows would bring bug 700 back.

## With the home

What a full disk has taken is in the sums, and crosses like any other revocation. See [the home](../decisions/home.md).
