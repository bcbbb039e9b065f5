# Bug 593: `enroll-all` put back a key that another admin had listed and dropped

Status: fixed, but for removals by 0.1.0

**Found by:** an independent check of the fix of bug [533](bug-533-a-batch-puts-back-a-dropped-key.md).

## How it showed

Another admin listed a key that was not enrolled yet, and removed it again. `enroll-all` enrolled it and listed it, without a word.

## Cause

Only this device's own rosters were read.

## Fix

Those of every live signer are read too (`Trust::dropped_from`). The batch asks about its own keys, with `team` in `POST /v1/summaries`, so a thief's rosters cannot make the answer long. `GET /v1/team` has lost the unreleased field `dropped_unenrolled`.

## Test

`test_a_key_that_another_admin_listed_and_dropped_stays_out` in `processes/nothing_lost/test_last_steps.py`.

## What it cost

A batch reads all live rosters of its teams. A thief with a team in its scope can make that slow, or make a key that it knows look dropped, until it is revoked. The rosters of another admin who is revoked or cut off say nothing, so a key that only those have listed counts as new.

`test_in_summaries` in `test_guards.py` gave `team` as an unknown argument, which it no longer is. It now gives `scope`, and asserts the same.

## What is left

The two limits above are one choice. An honest admin who has dropped a key and is then revoked leaves the same facts as a thief who has made a key look dropped and is then revoked. If fallen rosters counted, that thief would keep any key that it knows out of every batch, for good. `test_a_key_that_a_revoked_admin_had_dropped_stays_out` is expected to fail.

## Since then

[Edits are now recorded](../decisions/roster-edits.md), and `enroll-all` leaves out a key that any edit has dropped, even a fallen one. A thief can so make a key look dropped, which costs one `enroll`.
