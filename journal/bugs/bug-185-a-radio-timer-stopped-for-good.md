# Bug 185: the radio never sent the revocation of a key that came back under another sponsor

Status: fixed

**Found by:** an independent tester.

## How it showed

A tablet and its admin were revoked. Then an enrollment of the tablet by a second sponsor came, as it does in a handover. The radio never sent the tablet's revocation, which its neighbours now needed.

## Cause

A hearer takes a datagram only for a key that it trusts. So a timer whose key had no live enrollment stopped, and for good.

## Fix

Such a timer goes on once the key has one. It keeps its interval, so a thief cannot have it start anew.

## Test

`test_the_revocation_of_a_cut_off_key_is_sent_once_the_key_has_a_live_enrollment` in `processes/converging/test_modem.py`. It fails without the fix.

## What it cost

One lookup in each turn for each timer that waits, 256 at most. The datagram names the enrollment that the revocation rests on, so a hearer that never held that one still needs a meeting.

## The independent check

By reading, and by running its test. It found nothing.
