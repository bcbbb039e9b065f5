# Bug 611: a damaged carrier passes on a stranger's junk in place of its operator's revocations

Status: fixed

**Found by:** an independent check of the fix of [bug 580](bug-580-the-spare-was-not-passed-on.md).

## How it showed

A carrier that could not read its store had acknowledged 30 revocations. A caller with the members' secret and no chain handed it 224 long ones of made-up keys.
A tablet then called the carrier, and still said yes for 7 of the 30, and for 2 after a second call. With no junk, all crossed at once.

## Cause

`unstored_revocations` charged an entry with neither a subtree nor a carrier to the whole network. That was so for the operator's and for a stranger's alike, so `in_turns` drew lots between them. Only 224, or 128 KiB, are sent.

## Fix

The acknowledged ones go first, by lot among themselves. No peer can make such an entry. The others are shared down the tree as before.

## Test

`test_junk_from_a_caller_with_no_chain_…` in `test_passing_on.py`.

## What it cost

While 224 acknowledged ones wait, a damaged carrier passes on none that its peers have brought.
