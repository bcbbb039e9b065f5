# Bug 652: false words that a successor has copied hide the keys that he enrolls

Status: fixed

**Found by:** an independent check of the fix of [bug 630](bug-630-a-device-hides-a-new-key.md).

## How it showed

A leaver's thief enrolled two devices, and signed for each a false word that named a tablet's key five times. The successor took them over, and the leaver was revoked. The tablet then moved to the successor. Revoking its old key did not name the new one, which stayed trusted. With one word, or before that fix, it was named.

## Cause

A handover copies words on moves without verifying them. `later_keys` counts their false signatures against the successor, and after eight it reads none of his own.

## Fix

A word is copied only if every signature in it is true, as in every word that an honest sponsor signs.

## Test

`test_false_words_that_the_successor…` in `test_erased_and_copied.py`.

## What it cost

Up to five checks of a signature for each word that is yet to be copied. False copies that were signed before stay.
