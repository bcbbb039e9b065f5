# Bug 734: a recorded knock told apart two dialers without the secret

Status: fixed

**Found by:** an independent check of the fix of bug [497](bug-497-strangers-without-the-secret.md), which caused it.

## How it showed
An outsider with no invitation answered a dialer's knock with one that it had recorded. A dialer that knew the recorded key began its handshake, and another hung up.

## Cause
The dialer went on before the listener had shown that the knock was its own.

## Fix
A dialer that is asked back answers, and then waits for a token that shows that the listener could open this answer. Without that it hangs up, whomever it knows.

## Test
`a_recorded_knock_does_not_tell_two_dialers_apart` in `thieves/witnesses/without_secret.rs`.

## What it cost
32 bytes and up to a round trip, in a meeting in which the listener knocks back. No release does that yet.
