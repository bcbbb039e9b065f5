# Finding the difference

> **Partly superseded.** The sketches and the digest remain. The rounds and the descent of the first design have given way to [one-reconciler](one-reconciler.md).

## The problem

Two stores of 3 million facts differ by a few hundred, and the link lasts three seconds at 125 KB/s. Sometimes they differ
by 140,000, or by a million facts of junk. Ids are chosen by whoever signs, and some signers are thieves.

## The two families

From the research that preceded the design: bytes to find the difference, and the modelled time with whole facts.

| design | 300 recent | 300 scattered | 300 behind a million junk |
| --- | --- | --- | --- |
| ranges: negentropy | 72 KB, 1.61 s | 281 KB, 3.29 s | 93,921 KB, 752 s |
| ranges: iroh-docs | 2,067 KB | the same | not run |
| ranges: Merkle tree of authorities | 139 KB, 2.20 s | 139 KB, 2.20 s | 138 KB, 2.19 s |
| sketch: rateless IBLT, cached, 16-byte ids | 13.9 KB, 1.10 s | 13.9 KB, 1.12 s | fails |
| sketch: the same, 8-byte ids | 8.2 KB, 1.06 s | 8.8 KB, 1.06 s | fails |
| sketch: the same, salted for each meeting | 8.3 KB, 310 ms of CPU | 7.9 KB, 450 ms of CPU | 18,469 KB |
| sketch: minisketch | 4.1 KB, 4 round trips | the same | not run: quadratic |
| cached sketch, then salted sketches of teams, authors and facts | 13.9 KB, 1.10 s | 13.9 KB, 1.12 s | 40.8 KB, 1.52 s |

Ranges always end, but pay for every level of the tree. Sketches cost only what differs, but are all or nothing, and a cached
one cannot be salted: two ground ids jam it in 0.7 s. XOR fingerprints fall in 0.4 ms, and sums in a day.

## What was built

One mechanism in place of the research's three levels: the store can give **a sketch, a tally or a digest of any range of
the tree** (`storage.md`). Everything else is a choice of range.

| need | range |
| --- | --- |
| urgent revocations, first | their section |
| the usual meeting | everything |
| a week's backlog | a few teams at a time |
| a flood | everything but its lane |

- **Cells are 11 bytes**: an 8-byte id and a 3-byte check. There is no count, since the side that decodes can look in its own
  store to see who has the fact. The research's 13- and 25-byte cells bought safety that the digest gives anyway.
- **Only LtHash says "equal".** It is homomorphic like the cheap sums, so it can be kept for ranges, and holds against chosen
  ids. A sum of curve points would be 32 bytes instead of 2,048, but hashing to the curve costs a good part of what checking
  the signature does, at every merge.
- **A round proves an equation, not a state.** Comparing the two stores' digests at the end fails whenever a fact arrives from
  elsewhere meanwhile, so a busy device would never be fresh. Each side fixes a view instead, and the listener checks that its
  digest, less what it sent, plus what it got, is the dialer's.
- **The listener decodes.** It speaks first after the handshake, so the dialer can size its cells from the listener's tally and
  send them unasked. The other way round costs half a round trip more.
- **When the cheap sums mislead** twice running, the descent compares salted digests and ends in lists of whole ids. That
  always ends, and nobody can grind against it.
- **The receiver parks nothing.** A fact that names a missing one is asked for again, with more. Parking would save a resend,
  but needs a cap, an eviction rule, and care that an enrollment is never committed before its parked revocation.

## What failed on the way

- A lane where one side had next to nothing was sent whole without being divided, so floods of under 8,192 facts were never
  recognised. Found by the first flood tests. Any lane that could hold a flood is now divided.
- All of a refused peer's last words shared one Noise frame, so the one that mattered took 11 round trips instead of under 5. Only
  small messages share a frame now.
- Both sides waited for ever when the last queued facts had already crossed inside other groups: the outbox emptied without
  sending anything, and nothing woke the leader. Found because the test link fails when both sides wait.
