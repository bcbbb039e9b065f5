# Bug 35: `enroll` asked nothing for a key that was enrolled

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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

## The independent check

The reproductions pass. What is left was reproduced: with `--yes`, a newcomer's request that a thief has wrapped takes the thief's nickname, and `revoke tablet` revokes the newcomer.

## The new key signs too

The request now ends in the new key's signature of the old one (purpose 12, `WholeRequest`). Only with that does the new key inherit a nickname, a label or a place. The ticket keeps its version, since an earlier release skips what follows the fields that it knows.

A request of an earlier release looks just like a wrapped one. It is still enrolled, within the old key's scope and with the same refusal for a revoked old key. But `enroll` and the console say that only the old key has signed, and it gets only what the admin names with `--name`, `--label` and `--team`. The bindings give no `old_key` for it.

`a_thief_cannot_call_a_newcomers_request_its_own_rescue` failed before, and has lost its mark. `nor_can_it_put_its_own_key_…` and `a_rescue_by_an_earlier_release_…` are new.
It costs about 90 characters in a request, and those options for a device that has not been upgraded. A sponsor of an earlier release can still be fooled.

An independent check ran requests in both directions between this release and `d65c0dc`, and the tests of wrapped ones, and broke nothing. Two requests from one old key were [bug 117](bug-117-the-key-of-an-earlier-request.md).
