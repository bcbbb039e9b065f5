# Bug 735: a recorded knock tells apart two listeners without the secret

Status: open (wrong answer). A replayed answer identifies a device. No test shows it.

**Found by:** an independent check, beside bug [734](bug-734-a-recorded-knock-tells-dialers-apart.md). It is older than the fix of bug 497.

**Open.**

## How it showed
An outsider with no invitation sends a recorded knock to a listener that lacks the secret. One that knows the recorded key sends an answer and the start of its handshake. Another sends only 178 bytes. No verdict changes.

## Why it stays open
The cure of bug 734 does not carry over: a dialer of an earlier release sends no token for a stand-in, and mixed releases must still swap revocations.
A listener could send a decoy handshake to a key that it does not know, as one with the secret does in effect. That has to fit with knocking back, and there was no time to try it. A fix is likely possible.

By reading, a recorded *answer* also shows whether a device is the one that it was for, until that restarts or gets the secret.

## Test
`a_recorded_knock_does_not_tell_two_listeners_apart` in `thieves/witnesses/without_secret.rs` is expected to fail.

## The fix

Such a listener now goes on alike after a stand-in and after knocking back (`PreludeStage::AwaitingDialer`). It reads an answer or a handshake, and says nothing until it has. A dialer of 0.1.0 sends its handshake unasked, so that costs only half a round trip for the listener's announcement.
The marked test passes. It now tries three kinds of noise, of 2,000 bytes each, a byte at a time.

A recorded *answer* still shows its addressee. A fresh reply key for each knock would need the signer in every meeting. Such a device answers nothing now, so it will not be left without its welcome for long.

## Measured

The recorded answer was played to 16 dialers without the secret, in the library. Its addressee sent 1,094 more bytes, and the other 15 none. So the leak is real.
It ended once that key was opened anew (no bytes), and after one meeting with a holder of the secret (178 bytes, like another device). The cost of a fresh reply key is only argued.
