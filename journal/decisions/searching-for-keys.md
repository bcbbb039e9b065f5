# Searching a full subtree for revoked keys

## The problem

A peer names at most 256 revoked keys in a full subtree, and otherwise says only that there are too many. A liar can say the same, so the wait that follows has to end by time, and with the peer. That gave a yes a period after a raise ([bug 3](../bugs/bug-03-tight-disks-and-crowds.md)), a yes after a handover ([12452](../bugs/bug-12452-a-wait-ends-with-its-carrier.md)), and a period of refusals when nothing was missing ([11111](../bugs/bug-11111-a-raise-leaves-new-keys-refused.md)).

## The rule

A peer's word is followed up in the same meeting, and is forgotten once it has been.

1. The account comes with fingerprints of its unnamed subtrees. If they equal the device's own, it awaits nothing.
2. Otherwise it writes the wait as before. Last in the meeting it has the peer list the keys there, and asks for those that it neither holds nor awaits for good (`meeting/leftovers/key_search.rs`).
3. Each revocation that comes is kept as a quiet one, or awaited without a time limit. Those rules are not new.
4. It asks about each such span again. If nothing is lacking then, that peer's report of that version of its markers ends (`ingest/awaited/reports.rs`). So a request that fails, or a write that is declined, leaves the wait.

## Options

| option | result |
| --- | --- |
| The word lasts once the device holds 256 revocations by that sponsor | An earlier prototype passed the marked test with no new message. By reading, it misses five tablets with 60 each, and turns 11111 into a refusal for good |
| Search the markers, as a side with room does | [Built earlier](../bugs/bug-03-searching-a-full-subtree.patch). The same junk crosses in every meeting, since a marker does not show whose key it has |
| Name more keys in the account | By reading. A thief makes every meeting pay up to 32 KB, early, and any bound leaves 11111 above it |
| Write the wait only if the search fails | By reading. It saves two writes, but a kill in between loses the wait |
| List keys, last | Chosen |

## Costs

Two full devices that each hold 300 revoked subkeys of a thief which the other lacks:

| meeting | before | now |
| --- | --- | --- |
| the first | under 20 KB | 214 KB and 44 round trips, after all else has crossed |
| a later one, with a peer that it has not searched, or whose markers there have changed | under 20 KB | 5.6 KB more, for the lists |
| a later one with the same peer | under 20 KB | about 100 bytes more |

Each revocation crosses once. A thief can have up to 32 KB of keys listed in a meeting, if it spreads them over many sponsors. A sponsor whose wait lasts is not searched, and neither is a subtree in which the list of waits has overflowed. A search that finds a difference writes the list of waits twice.

**Refusals.** One goes: new keys no longer wait for a period after a raise. One gets more common: a device that lacks over 512 revoked keys of one sponsor in a full subtree now verifies them, and so refuses that sponsor's new keys until the operator declares them handed in, or the sponsor is rescued. Before, it refused them for a period, and then trusted the revoked ones too. That is [bug 12671](../bugs/bug-12671-a-sponsors-new-keys-stay-refused.md).

## Wrong guesses

- The lists were expected to fit the 20 KB that a test allows for a repeated meeting. They took it to 22.7 KB. So the account also has a version, and a whole device remembers its last 1,024 finished searches, each with its peer. A version must not count across peers, since a liar could give an honest peer's and list nothing.
- Verified revocations were taken to outlast any handover. [They did not](../bugs/bug-12650-a-late-handover-ends-a-lasting-wait.md).
- A peer's later agreement or search was taken to show all that it had reported. [It may have lost markers since](../bugs/bug-12670-a-wiped-carrier-ends-a-wait.md).
- The rule was meant to delete some of the kinds of wait. It deletes none: a cut meeting and a peer of release 0.3.0 still leave only a word.
