# Reading an announcement before its tag

## The problem

A carried revocation was in force after 1.2 round trips at the slowest 1%, against a limit of 0.54. A trace on the standard link showed that its commit began after 41.5 ms: 25 of flight, and 16 of airtime for both sides' openings.
The revocations lead the frame, but nothing was read before the tag at its end.

## The options

| | why, or why not |
| --- | --- |
| a frame of its own for the revocations | The wire is frozen, and the first frame leaves before either side knows the other's version |
| decrypt as bytes come, and commit each revocation at once | The first trial. Five revocations span two packets, so it often makes two commits, and on a phone's flash the second costs 10 ms against 4 of waiting. An outsider could also have the frame read again for each byte |
| **decrypt once, when all the announced revocations have come** | No byte on the wire changes. The stream is that of the `chacha20` crate, which the AEAD uses anyway |

The trial read them on receiving. That holds the echo and the handshake behind the commit, and so delays every revocation that is not announced. They are now read when the meeting has nothing left to send.

## Why an outsider gains nothing

Until the tag, anyone on the link can flip any bit of the plaintext. So:

- only a revocation of a trusted key is looked at, and it must verify. A recording could store that one before, too;
- every fault is dropped silently, also one of the store. What was not taken is read again after the tag, where a fault may end the meeting;
- the count and the sketch, which decide what is sent next, wait for the tag.

`revocations_cross/early_reading.rs` changes each of the first 100 bytes, on both sides, and requires the same lengths, the same hang-up and the same timeouts after every packet.

What remains is time. A changed signature is checked, in about 0.1 ms, only if the device still trusts that key. An unchanged recording showed the same by a whole commit, but only once. Timing is [not hidden](../../docs/behaviour.md).

## What it gains

In traces of `meetings`, with 3 million facts, the check of the signatures now begins 32 to 38 ms after link-up on a dialer, and 34 to 41 on a listener. Before, it began after 41 and about 48.
The listener is later because the dialer's handshake goes first, and the two openings share the link packet by packet. That is 0.64 to 0.82 round trips before the commit, so 0.8 at the slowest 1% needs an idle machine and a commit of about 2 ms.
These runs shared a busy machine and its disk, where the commit took 6 to 15 ms: the median of 64 was 0.92, and the slowest 1.19. In a whole run, a few of 350 took 1.7 to 2.1, which were not traced. The start of `meetings-weak` gave 0.80 and 0.95.

Not measured: taking each packet's revocations at once, now that commits run beside the link. By arithmetic the first three would gain 4 ms on the standard link and 16 on the weak one, and the last two nothing.
