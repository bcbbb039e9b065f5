# Bug 2014: after `compact`, a rescue put back a tablet that a revoked admin had dropped

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

## How it showed

`enroll --yes --even-if-revoked`, with no `--team`, signed a roster with the new key.

## Cause

The search for a removal reads the fallen admin's rosters and edits, which a compaction drops and a new device never gets.

## Fix

`Trust::removal` says found, absent or unknown. It is unknown if the team is not kept. It is also if one of its admins has fallen who is not above the old key, and that key is revoked or the store was rewritten. Only `--team` then gives the place.

To doubt after every fall would be simpler, but would make every rescue in a region need `--team` once one coordinator has left.

## Test

`Removals` in `test_lacking_facts.py`.

## What it cost

Those rescues need `--team`, or `roster add`. The successor roster has a further field, `may_be_dropped`.
