# Finding peers, and the console

Both open the device to parties that a Unix socket had kept out: anyone on the Wi-Fi, and anyone on the machine. The numbers are from single runs of a release
build, on a 32-core machine at a load of about 60. No radio or phone was used.

## When to dial

A revocation should cross at once, and a quiet room should cost almost nothing. So pauses double while nothing is new, and a revocation ends them.
The daemon notices one by looking at the store's latest revocation of an admin or device. Following the stream of events was the other option; it was not built, since it reads
every new fact, so a revocation would wait behind a backlog.

Announcing a digest of the store would save the meetings in which nothing is new. It was not tried: it would tell a listener which devices belong together.

| 16 daemons in one network namespace, with small stores, finding each other | |
| --- | --- |
| from starting them until all are fresh | 0.25 s |
| from asking for a revocation until it is in force on all, five times | 66 to 105 ms |
| one daemon's CPU time in the second quiet minute | 30 ms |

What went wrong:

- The first version announced an address whose interface had no carrier yet. The responder dropped it and never said it later, so that device could find others but not be found. The test that plugs
  a cable in after the start showed it. Every change of address now registers all of them again.
- Taking a new name at each such change was tried first, and announced more names than there were addresses.
- Dials had two pools, for proven peers and for the rest. But peers that had walked away, or one stolen key at many addresses, could fill the first. There are three now, and a key vouches for one address.

## The console's secret

A cookie would be sent to every port on 127.0.0.1, and so to any other user who listens on one. A secret in the query would be part of each request line. So it travels in the link's fragment, and then in a header,
which also means that no form or image on another site can make a call. The price is that the page reads events with `fetch`, since `EventSource` cannot set headers.
The port is random because whoever held a known port earlier could have left a service worker there.

## The console at 3 million facts

Medians of nine requests through the console's port, and single page loads in Chromium at a phone's size, with the test driver's own delays.

| | request | page |
| --- | --- | --- |
| overview (the request is the status) | 2 ms | 356 ms, with the page's files |
| search, reading the names of all 2,500 teams | 12 to 14 ms | 181 ms |
| a team of 16 | 2 ms | 78 ms |
| a key with its chain | 2 ms | 59 ms |
| preview: a team's admin | 44 ms | |
| preview: a coordinator, over 119,222 facts | 487 ms | 915 ms |
| preview: the root, over all | 766 ms | |

The last two previews stop at their bound, and say "at least".

## The schedule, what false announcements can do, and the console's port

| when | it dials |
| --- | --- |
| it starts, or finds a peer | at once. A network that it has just joined is noticed within 5 s |
| it gets the revocation of an admin or a device, from anywhere, even if its disk declines it | every peer at once, 16 at a time |
| it enrolls an admin or a device, changes a roster's members, or revokes a subkey | every peer within 2 s |
| it gets another's enrollment or change of a roster | two peers within 2 s, and two more for each that lacked facts |
| it gets other facts, or a meeting brought some | within 2 s, as [the budget](../../docs/daemon.md#the-radios-budget) allows |
| nothing was new | after twice the last pause, up to `meet_every` or a quarter of `stale_after`, as the budget allows |
| a peer cannot be reached | at least every 30 s |

Finding uses multicast DNS over IPv4, with the service `_meetsync._tcp`. Each device repeats its announcement every 15 s, so a peer that comes into range is found by then, also after a flood of false ones. An announcement holds the address, the port and a random name, which is new for each start and each address: no key, no network
id and no host name. It does show that some device runs meetsync, and after a move between two networks that use the same subnet the old name can be heard again. And someone who has the members' secret, as a thief does, can still learn a device's key by dialing it or being dialed
([protocol.md](../../docs/protocol.md#handshake)); where that matters, turn `find_peers` off and choose `listen` with care.

Only addresses on the device's own subnets are dialed, and at most 256 are kept. False announcements can delay a first meeting, but they cannot displace or delay a peer that is listed or has been met. There are two exceptions.
A stranger that relays a peer's first meeting from an address of its own passes for that peer. It can then push the peer's true address out, and stop relaying; list a peer to rule that out.
And whoever has had 16 trusted keys, or has relayed as many peers first, can hold all the places for dialing, which delays listed peers too. The peer can still dial this device.
A peer that has been met is not forgotten just because someone announces its departure, but only if the next try to dial it fails too. A stranger can repeat that announcement until a try does fail. The peer is then forgotten until its next announcement.
A one-shot query, such as `dig -p 5353 @224.0.0.251 _meetsync._tcp.local PTR`, is answered too.
Some access points keep their clients from hearing each other's multicast; list addresses there.

A browser cannot use the API's socket, so the console has a port on 127.0.0.1, which other users of the machine and web pages can reach too. Therefore:

- There is no port until you ask, and none after an hour (`--for`), `--close` or the daemon's exit. Each link has a new port and a new 128-bit secret, and ends the one before.
- Every call needs the secret. It is in the link's fragment, and then in that tab's storage, never in a cookie. **Whoever has the link can revoke, enroll, hand over and sign rosters** until it ends, so do not put it on a command line.
- A call with another `Host` or `Origin` is refused. The page cannot be framed, and may load nothing but its own files.
- The port offers only what the page needs: it cannot dial out, export the store or write files. It has 64 places, and connections without the secret are put out first.
