# Bug 533: `enroll-all` put back a key that was dropped after a run that was cut short

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

`enroll-all` was killed between its rosters and its enrollments. One of its keys was then removed from the roster. The next run enrolled and listed it again, without a word.

## Cause

Every key that was not enrolled counted as new.

## Fix

A row is left out if one of this device's own rosters of that team has listed its key, and the one in force does not. `GET /v1/team` names those keys. Other signers' rosters are not read, so a thief cannot make a key look dropped but by dropping it.

Bug [593](bug-593-a-batch-puts-back-anothers-dropped-key.md) widened that to every live signer, and moved the question to `POST /v1/summaries`.

## Test

`Batch` in `processes/nothing_lost/test_last_steps.py`, which also follows the cure.

## What it cost

`GET /v1/team` reads all the device's own rosters of that team. A key that another's later roster lacks only because she never saw it is left out too, until `roster add`.
