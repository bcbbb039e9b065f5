# Bug 35: `enroll` asked nothing for a key that was enrolled

## How it showed

A thief wrapped a teammate's consent in a request for its own rescue. `enroll` moved the nickname without a question, and `revoke tablet` then revoked the teammate. A dropped member's old request put it back on the roster. The console gave a nickname that it had not shown.

## Cause

The only question came before the enrollment's signature, so it was skipped with that. But every member holds the consent of an enrolled key.

## Fix

Only a key that is new here inherits a nickname or a place, even with `--yes`. For an enrolled key, `enroll` asks if it would give a nickname or change a roster, and the question names the team. After the answer it looks again, and signs nothing if the old key has been revoked or the device dropped meanwhile. The console says which nickname it will give or move.

## Test

`test_enrolling.py`, "no nickname is given that the page has not shown" in `showing.test.js`, and `a_key_that_is_enrolled_inherits_nothing…` in `cli/fresh_keys.rs`.

## What it cost

If `enroll` is killed right after it signs a rescue, running it again does not move the nickname. It says so, and `name` does it.
A thief can still call a newcomer's request, not yet enrolled, its own rescue. The admin is then shown whose key it claims to replace, and which nickname would move.

## The independent check

The reproductions pass. What is left was reproduced: with `--yes`, a newcomer's request that a thief has wrapped takes the thief's nickname, and `revoke tablet` revokes the newcomer. `a_thief_cannot_call_a_newcomers_request_its_own_rescue` in `cli/fresh_keys.rs` is expected to fail.
Not yet tried: having the new key sign that it succeeds the old one, which needs a new version of the request.
