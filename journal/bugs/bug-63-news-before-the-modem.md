# Bug 63: revocations from before a modem was plugged in waited for hundreds of turns

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Of 20 tablets that a running daemon had revoked before its modem came, some were not sent once in 200 turns.

## Cause
What the store held at a broadcast's first turn counted as old news, and began with long pauses. That turn comes only with the modem.

## Fix
Old news is what the store holds when the broadcast is made, at the daemon's start.

## Test
`test_modem.py`: `test_news_from_before_the_modem_came_is_sent_at_once`.

## What it cost
Nothing. What was revoked before the daemon started still waited: that is [bug 135](bug-135-a-start-silences-the-radio.md).

## The independent check
The change was read, and the first cases passed again. No new attack was run.
