# Bug 61: a stranger hung the example transports

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
The documents' `meet_over_tcp` never returned while a stranger kept talking. The Bluetooth app dialed nobody else after a stranger who answered no request for a channel, or gave no credit. Android's listener ended at one failed `accept` (read, not seen).

## Cause
The meeting has a deadline, but the code around it had none.

## Fix
`meet_over_tcp` closes the link 2 s after the meeting. The Bluetooth app gives opening a channel 10 s, and sending 30 s. Android's listener goes on until it is closed.

## Test
`test_natural_use.TheGuide`, and `clients/bluetooth/tests/test_strangers.py`. The change for Android has no test of its own. It compiles against Android 10's sources and uses only its public API, by the Kotlin steps of `scripts/platforms/android`. It was not run on a phone.

## What it cost
Nothing.

## The independent check
The change was read, and `test_natural_use.TheGuide` passed again. Neither the Bluetooth app nor Android was run.
