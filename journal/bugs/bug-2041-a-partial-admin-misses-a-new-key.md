# Bug 2041: a partial admin who revoked a stolen tablet was told that it had no new key

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

## How it showed

A tablet moved to another region and was stolen. Its old admin revoked the old key. All three lists of its other keys were empty, with `is_complete` true. A wiped admin was told the same.

## Cause

The new sponsor's word lies outside `keep`, and the searches took "I hold none" for "there is none".

## Fix

Each search gives an `Absence`, which only `Holdings` can make `Covered` (`trust/holdings.rs`), and `is_complete` comes from that. `revoke` still signs, and sends the admin to a whole device, whose `revoke --preview` names the keys.

To keep every admin's words everywhere would name the key on the spot. But both sides of a meeting must work out the same spans, and 0.2.0 would not.

## Test

`OtherKeys` in `test_lacking_facts.py`.

## What it cost

Every `revoke` on a partial device warns, and a partial admin's `status` has one more line. No refusal is added.
