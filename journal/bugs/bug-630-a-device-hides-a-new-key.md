# Bug 630: a stolen device's false words hide a moved tablet's new key

Status: fixed

**Found by:** an independent check of the fix of [bug 567](bug-567-the-new-key-of-a-tablets-subkey.md).

## How it showed

A mere device signed 52 facts of kind 8 that named a tablet's old key with false signatures, and was revoked. The tablet had moved to an admin who had signed 60 notices before. Revoking the old key did not name the new one, which stayed trusted. It said only that not all could be read. **That fix caused this:** before it, the key was named, and only an admin's facts could crowd it out.

## Cause

`Device::later_keys` now reads what devices have said, and spends its 256 checks of signatures in the order of reading. One fact can use up five.

## Fix

After eight false signatures by one signer, its other words are passed over, and the search says that it is not complete. A device can sign with no other key, so it takes 32 stolen ones to use up the checks. A stolen admin still can alone, by its puppets, as before that fix.

## Test

`test_false_words_by_a_mere_device` in `test_handover_gaps.py`.
