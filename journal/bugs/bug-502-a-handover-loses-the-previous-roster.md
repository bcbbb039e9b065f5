# Bug 502: after a handover, a conflict brought back a long-dropped member

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

The leaver had signed versions 2 to 4, and an admin out of range another version 4. After the handover and her revocation, version 1 was in force instead of 3.

## Cause

A handover copied rosters only down to the version in force. An admin who is out of range can still put any number of them in conflict.

## Fix

The earlier live rosters are copied too, highest first, in which order they also travel. A device copies all its own. A leaver may be a thief, so hers fill what is left of the 4,096 unlisted facts, by turns among the teams, and never cause a refusal. `handover accept` shows each as its difference from the one above.

Two kinds were left out, which were bugs 562 and 561. Under a chain that is cut off already, nothing below a gap, which may be a fallen removal. And a version that the successor has signed too, unless it is flagged: it would then be named as a double signer. Its own list of that version stands.

## Test

`library/device/handover_history.rs`. Three tests in `handover.rs` counted the copies exactly, and now count the earlier roster too.

## What it cost

A handover signs and stores a team's history once more, and a device that was handed over reads its own rosters each time that it follows. Not measured. A conflict in every copied version still falls back further than it would have.
