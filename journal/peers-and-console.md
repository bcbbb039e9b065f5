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
