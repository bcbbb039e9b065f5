# Bluetooth, and one schedule and loop for every link

**The problem.** Only the daemon knew whom to meet, and only over TCP. The daemon and the bindings each had a loop for a meeting, and only the daemon's had been tuned. [The profile](../../docs/bluetooth.md) is the result.

## What is advertised

A scan response has room for 13 bytes of service data.

| option | why not |
| --- | --- |
| only the UUID | no hint, and a device dials other networks. It stays, for iPhones |
| a nonce of 4 bytes, and the fields under a stream cipher | an outsider could flip bits of a recording, and so forge hints |
| ChaCha20-Poly1305 | its tag alone is 16 bytes |
| a sketch of the marks | 11 bytes for each cell |
| **a 4-byte tag that is also the nonce**, over 3 random bytes, a count, a salted fingerprint and the PSM | chosen. A forgery passes once in 2^32 tries, and gains one dial |

The count gives the direction, and can give it wrongly, since revoking an admin removes the marks below it. Nothing rests on that: a meeting is two-way.
An iPhone sends no beacon, because it cannot change its address when the beacon changes, and each would then link the other's old and new values.

## The loop

The daemon's loop moved as it was, cut into steps so that the bindings can hand out one packet at a time. For tokio it runs on the blocking pool, since a step waits for the disk.
The daemon joins a Bluetooth channel to a socket pair, so such a meeting has the same caps and records as any other.

Just before and after the move (`84c6130`), by `scripts/compare targets`, as median and slowest 1%. The machine was busy, so both miss their targets, and a change of under about 5% would not show.

| | before | after |
| --- | --- | --- |
| `uneven-traffic`: sync, times the floor | 1.27, 1.96 | 1.28, 1.53 |
| the first half of `meetings`: the same, in two runs | 1.94, 3.16; 1.65, 2.18 | 2.01, 3.27; 1.65, 2.30 |
| the same runs: round trips until a revocation is in force | 1.59, 3.87; 1.32, 2.50 | 1.55, 2.90; 1.37, 2.61 |

## What only a real BlueZ showed

| what happened | why | now |
| --- | --- | --- |
| the daemon sent nothing over L2CAP | with a controller that takes 27 bytes at a time, an SDU of 894 never fitted a send buffer of 4 KiB | SDUs of 245 bytes |
| a caller over GATT "did not speak meetsync" | BlueZ loses the writes that come while its socket is being handed over | each write comes over D-Bus |
| `connect` returned before there was a channel | the runtime had polled the socket while it was idle | no waiting between making it and connecting |
| the dialer hung after the listener had finished | it had no credit left, and GATT has nothing to close | a packet that marks the end |
| a slow scan command ended a meeting | any error restarted the whole transport | only the adapter's going does |

Bumble's own controller sends no scan responses, takes a device to have one address, and cannot cancel a connection. The tests fill those gaps (`air.py`); rootcanal has none of them.

## An independent check of the profile

The first Bumble peer had the same author as the profile and the daemon. A second, `independent_peer.py`, was written from the profile and the protocol's sections on marks and sums, and imports nothing of ours.
It is now the peer of `scripts/test-platforms bluez`, and passes every round against the daemon. It has no schedule, so [who dials](../../docs/bluetooth.md#who-dials) was not checked this way.

It found nothing wrong in the profile. The profile was silent on these, which it now says: the dialer's own address, active scanning, the types of the two fields, other names, advertising again after a call, who speaks first, empty packets, and what follows the end mark.

The last of those matters most. A side can complete its meeting and mark the end while its peer still has things to send. A peer that gives up at the failed send leaves the last messages unread, and reports a complete meeting as cut.
The library's loop goes on reading after a failed send; now the profile says to, and the test's peer does.
