# Bug 1018: a second sponsor hides an earlier key

Status: fixed

**Found by:** [the stories](../decisions/one-secret.md#the-stories), at seed 9110018.

## How it showed

A device moved to a sponsor who had not heard of her own revocation. It then asked a second sponsor with `join --keep-key`. Both its keys were trusted, and no admin was shown the old one.

## Cause

Only the first sponsor had passed the trail on. Her word was cut off, so it did not spread, and the second request had no trail.

## Fix

That request repeats the trail, and the second sponsor passes it on as any sponsor does. The review does not take it for a rescue. An app gives a second sponsor only a consent, so there this stays open, as a case of [bug 1015](bug-1015-a-request-without-its-trail.md).

## Test

`test_passes_the_earlier_key_on_if_the_first_had_been_revoked` in `test_nothing_unseen.py`.

## On the real program

Still open where the second sponsor gets only a consent, as through `POST /v1/consents`. The test is in `test_taken_on_trust.py`.

## How it ended

**Fixed.** The device [publishes the trail itself](bug-1015-a-request-without-its-trail.md#how-it-ended) once it has heard that the first sponsor has fallen.

The test now lets the tablet meet the root. Until a meeting, the admins hold a bare consent and nothing else, just as they would for a device that never had another key, so none can name one.
