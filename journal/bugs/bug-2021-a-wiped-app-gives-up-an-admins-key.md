# Bug 2021: a wiped app that was handed over gave up a trusted key with no warning

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

## How it showed

After a handover and a wipe, an admin's app said that it was cut off and must be rescued. `plan_move` had no risks, so the app erased a key that every other device trusted.

## Cause

The app opens with the credentials that it saved once, which name the leaver. The second copy brings the leaver's revocation back, but not the successor's enrollment.

## Fix

A store that has lost its past and has not caught up does not take its own key for cut off. `plan_move` gives `ForgottenKey`. If its second copy has outlasted the wipe, it refuses as `NotCaughtUp` until a peer has refused it. One that is handed the revocation anew still says `Excluded`, like any device that hears of the fall before the handover. Telling apps to renew their credentials would not do: the wipe can come first.

## Test

`test_a_wiped_app_that_was_handed_over_is_sent_to_catch_up` in `test_giving_up_a_key.py`.

## What it cost

The rescue of a device that is both wiped and cut off needs `give_up_key`. After each start it says `NotCaughtUp` until one meeting has been refused.
