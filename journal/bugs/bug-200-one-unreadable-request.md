# Bug 200: one unreadable request kept other devices' earlier keys alive

Status: fixed

**Found by:** an independent check of the fixes of [bug 150](bug-150-a-code-without-the-earlier-key.md) and [bug 156](bug-156-a-crafted-request.md).

## How it showed

Five tablets moved to one sponsor, and one `before-KEY` there became unreadable. A root revoked all five new keys. After any number of meetings, all five old keys were trusted. An urgent export also left out every device's earlier key, and counted none as left out.

## Cause

Both loops returned at the first error.

## Fix

They warn of that device, and go on to the next. It is tried again later.

## Test

`test_an_unreadable_request_…` and `test_nor_keeps_anothers_…` in `processes/nothing_unasked/test_earlier_keys.py`, which failed before.

## What it cost

Nothing. That one device's earlier key still has to be revoked by hand, and only the log says so. `revoke` names it since [bug 722](bug-722-an-unreadable-request-hides-the-earlier-key.md). A request that can be read but is damaged counts as none, with no warning. An error in signing or storing still ends the round, since the next would fail too.

## The independent check

Both tests passed on the release build of `54f717a4`, and failed on that of `cdeb40f1`. The check read the fix, found nothing beyond what is said above, and staged no new attack.
