# Bug 735: a recorded knock tells apart two listeners without the secret

Status: open (security). A device that lacks the members' secret asks its peers for it, and normally signs a new request each time. It cannot do so if its key store is locked, or if its app runs no maintenance. An outsider who has recorded an answer to the old request can then recognise the device, until it has signed again. No verdict changes. Give a new device its welcome ticket, or let it meet its sponsor at once.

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

## A new reply key after each link

**Fixed** wherever the device can sign. A link takes the one request that is ready, and opens answers only with its key. Maintenance then signs the next, so no meeting waits for the signer, and the wire is unchanged.
`a_recorded_answer_does_not_identify_the_device_that_it_was_for` plays an answer to a later link, while the first is still open and can still use it.

| option | why not |
| --- | --- |
| remember the answers that were opened | The outsider replays the knock to a member, and gets a new answer for the same key |
| a decoy handshake after an answer that does not open | The addressee has the secret afterwards and stops knocking, which shows |
| a pool of requests signed ahead | An outsider drains it by calling |
| open no answer with a used key, as a second opinion proposed | Even a stand-in comes in an answer, so such a link could swap no revocations. One call would cut a locked phone off |

**What is left:** links that begin before the next request is signed share a key. That is milliseconds, unless the key store refuses. `nor_before_it_has_signed_its_next_request` is marked.

Cost: one signature after each link, only while the device lacks the secret. An outsider can cause those.

## Two attempts at the rest

An independent check built two of the options, in [a patch](bug-735-a-pool-and-single-use.patch) in which the variable `MUT` picks one. Neither ends the leak.

| attempt | what happened |
| --- | --- |
| Eight requests are signed when the device opens (`MUT=pool`) | The marked test no longer shows the leak, and the 15 other tests of `without_secret.rs` pass. Nor does it after 7 earlier calls (`CALLS=7`). After 8 the leak is back, and an outsider who can play an answer to a device can call it 8 times. So a pool would hide the bug from its test, and from nobody else |
| A request is never sent twice (`MUT=once`) | After one call the device sends nothing at all until it has signed again, which fails two more tests. So one call keeps a locked phone from the secret and from every revocation, and its silence identifies it as well as the answer did |

Two more were only argued.

- **A pool, and then a decoy request.** The outsider drains one device, and later relays each device's request to a member. All but the drained one go on after the answer.
- **Bind an answer to the link's own request,** which needs no signer. A stand-in's answer has no spare byte. To derive its sealing from the request would make a replayed request get the same answer twice, which shows whom the member trusts. An earlier release would not bind its answers either.

The cure is a request that a key of the run signs, with that key certified once when the device opens. That is a new message, which devices of 0.2.0 cannot read.
