# Bug 725: `handover status` waits for the successor herself, and names no cure that works

Status: fixed

**Found by:** an independent check of the fix of [bug 631](bug-631-status-does-not-wait-for-an-admin-below.md), which caused it.

## How it showed

The leaver's deputy had once signed a roster. She was enrolled from above, and accepted everything. `handover status` went on listing her as yet to consent or to be accepted, and her consent to her own invitation was refused.

## Cause

The wait is right, since her roster would fall with the leaver. But an ordinary second sponsor makes no device sign again, and nothing said whom she could consent to.

## Fix

`handover status` and the reference name the cure: she consents to an invitation of the admin who enrolled her from above. That needs no accept. No rule has changed.

## Test

`test_a_deputy_who_once_signed_a_roster` in `test_handover_gaps.py` follows that advice to the end. It failed before.

## What it cost

One more line of output. `handover status` does not know who the successor is, so it shows that line in other handovers too.
