# Bug 687: a handover to an unreadable dialer is one long frame

Status: fixed

**Found by:** an independent check of the fix of [bug 660](bug-660-old-revocations-push-out-the-spare.md). The fault is older.

## How it showed

A tablet that cannot read its store dials a carrier of 224 old revocations and a few new ones, on a link that carries 16 KB. It kept none but those in the announcement, and said yes after its repair.

## Cause

A listener joined all that waited for the dialer's echo into one frame, and a frame is read whole or not at all.

## Fix

What waits keeps its frames, so a cut link loses only the message that was under way.

## Test

`processes/revocations_cross/test_long_frame.py`, and `what_waited_for_the_echo_is_read_message_by_message` in `meeting/channel.rs`.

## What it cost

18 bytes for each further frame, as a dialer pays. Earlier releases read it as before.
