# Bug 135: revocations from before a start waited hours for the radio

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

An admin revoked 20 tablets and then started the daemon. Eleven or twelve were not sent once in 200 turns, on an idle channel. Each restart began that wait again.

## Cause

All that the store held at a start counted as old news, and began with long pauses. [Bug 63](bug-63-news-before-the-modem.md) had left that.

## Fix

Each is sent once after a start, one in a turn and the latest first. Only the repeats have the long pauses. A note of what has been sent would save airtime, but would cost a synced write for each datagram.

## Test

`test_news_from_before_a_restart_is_sent` and `test_news_from_while_no_daemon_ran_is_sent` in `processes/converging/test_modem.py`. Both fail without the fix.

## What it cost

After each start, up to 256 datagrams go in the first 256 turns, where they used to be spread over 2,000.

## The independent check

The first was by reading only, and it found nothing. The repeats of earlier sendings share those first turns, so the oldest of 256 can go later than turn 256.

A second check restarted a daemon that held 65 revocations. All were sent within 68 datagrams, but a thief's went first: [bug 202](bug-202-a-flood-from-before-a-start.md).
