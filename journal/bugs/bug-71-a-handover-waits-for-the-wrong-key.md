# Bug 71: a handover's status waited for something that would never come

Status: fixed

**Found by:** the random stories of honest use.

## How it showed

The stories 2037 and 6039 sometimes ended in "never follows". `handover status` said that a key had yet to meet a device that had heard of the handover, and no meeting changed that. In 6039 it did not name the key as one to take over.

## Cause

Any key that would outlive the leaver was expected to sign its facts again. But one that outlives it only by an ordinary second sponsor (`join --keep-key`) does not, and must not.

## Fix

A key is waited for to sign again only if it, or a key between it and the leaver, has been handed over. Otherwise the status names the key that the leaver enrolled, as one to take over. Whether a handover is complete is decided as before.

## Test

`a_key_with_only_an_ordinary_second_sponsor_is_not_waited_for_to_sign_again`, in `library/device/handover.rs`. Each of the two stories showed the bug in one run of four before, and in none of eight afterwards.

## What it cost

A few look-ups for each key that is waited for.

## The independent check

The test fails with the fix taken out. By reading, a key only moves from one list to the other, so no handover counts as complete that did not before. The stories were not run again.
