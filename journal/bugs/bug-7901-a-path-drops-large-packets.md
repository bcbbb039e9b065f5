# Bug 7901: where large packets vanished, a device stayed stale and blamed a busy peer

Status: fixed

**Found by** an independent check on real daemons, with a path that silently drops packets of over 1,124 bytes. The device was still stale after 90 s, and `meet` said that the peer was busy or of another network.

**Cause.** TCP sends its large segment again and again. Linux can probe for a smaller size (`tcp_mtu_probing`), but that is a setting of the whole machine, and off by default.

**Fix.** A dialed meeting has stalled if it ends by a fault of the link, at least 3 s after the last message came. Later dials to that host ask for segments of 536 bytes. The dialer announces that size, so it binds both directions, whatever the listener runs. The device is now fresh after 12 s, of which 10 are the first try's timeout.

| option | why not |
| --- | --- |
| always 536 bytes | Headers would be 9% of every link's bytes instead of 3.5%, and TCP's first window a third as large (calculated) |
| always 1,024 bytes | It passes this check, and fails on the next narrower path |
| dialing again at once | It doubles the wait for every dead peer. The schedule tries again after 2 s anyway |
| forgetting a host after an hour | Each hour a revocation could wait for a timeout |

**A wrong guess.** The advice of `meet` first went by the reason "the peer fell silent". But the listener's timeout often comes first, and the dialer then sees the link go down. Both now go by the time.

**The second opinion** asked about a device that only listens. It cannot change one connection's segments, so it depends on its caller. If that never falls back, it reports `stalled_calls`, with a cure that is tested: lowering its own MTU. A thief can stall his own address, or push others off the list of 256, which then stall once more.

**Tests.** Four in `test_hard_networks.py`, down to packets of 576 bytes.
