# Rejected: three ways for a revocation to travel

It kept its own guarantee in 3,000 modelled worlds. Then an independent check showed that one flood makes that guarantee weaker than the old one, on every device and for good.
None of it was built. Every result is **modelled**, unless it is marked *reasoned*.

## The problem

In 0.1.0 (`867e3b94`) a revocation is reconciled as a mark beside a live enrollment. Each way to lack such an enrollment had got its own protocol and caps. By a count of the code, a revocation travelled in 26 ways, and [70 bugs](../decisions/not-converging.md) came of that.

## The design

A new wire and index would leave three ways: the announcement, the reconciler, and naming a key so that the peer replies with its revocation.

1. Devices agree on who is *not* revoked. An enrollment is an ordinary item if it is live, a mark if its key is revoked, and a **dormant key** if it is cut off. Cut off and revoked, it is no item.
2. Dormant keys that differ, and the keys of a full subtree, are named, with no cap. A fact pays ahead for a revocation of each key that it is the first to mention, so the reply always fits.
3. All revoked keys are compared as one growing set. Those that no fact mentions share **one room**, as large as a device's allowance.
4. For each peer, a bookmark says how far the naming got. It holds while the two digests of revoked keys differ in the same way.
5. A device with a full subtree gives no roster from there, and denies only revoked keys. Once it has room, it waits for the peers that it turned away, or for a period.
6. From a refused peer it only fetches revocations of known keys. An admin's revocation that arrives in mid-meeting is announced before anything more is agreed.

About 1,000 new lines would have replaced 4,587 (*reasoned*).

## The model

Keys are names, signatures are good, and digests never collide. A meeting pauses after each message, so news, cuts and other meetings can fall anywhere in it. There are no real sketches or round trips, and no notices, guardians, pending facts or revoked roots.
Prices are fixed, in bytes: a fact 130, a revocation 206 (packed, 72), a name 8, a sketched item 15, a question 100.

- **Small worlds.** Six devices hold a tree of two regions and three teams, with up to three stolen keys. Caps are tiny: the room takes 1 to 30. About 50 events fall among three open meetings. Honest ones enroll, edit, revoke, hand over, compact and raise allowances. Thieves flood with keys, deputies, rosters and made-up revocations, and give each victim another part. At the end all pairs meet until nothing changes. The judge looks for a yes on the word of a witness that held the revocation, a known key left behind, a split verdict, a lasting refusal, resent bytes and an overfull disk.
- **Scenes at real size.** The room takes 39,000. A region has 100 teams of 15 tablets, with 72,000 subkeys, of which 12,000 are revoked. A meeting of 3 s carries 375 KB.
- **A fleet of 40,000,** with only the dormant and revoked keys, as bit sets. A device meets a peer every 8 minutes, for 0.5 to 10 s (median 3), at 1,000, 250 or 60 kbit/s (68, 29 and 3%), and restarts once in six days. One in 32 moves between camps of 80. One coordinator has left, and a tenth of the devices have compacted. A stolen tablet fills three devices' rooms, or a stolen admin hands out 300,000 keys, half of them revoked, and is revoked after an hour.

## What held

The judge found nothing in 3,000 small worlds, nor in 1,000 each with restarts and with lying peers. All 24 planted faults were caught, some only by directed scenes. Beside a million junk facts, a revocation crossed within 71 KB.

The design admitted that a revocation stays behind if the room is full. That gave a yes in 35 of 1,000 small worlds, and in 33 with a room for each signer. **Those figures misled us:** one room looked hardly worse than many.

## What broke

- **A wrong yes that 0.1.0 prevents.** A tablet revokes 39,000 made-up keys, in 70 s of airtime. A depot then finishes a meeting with the holder of a real revocation, gets the key's enrollment elsewhere, and says yes. Those are the strict check's scenes `bare-revocation` and `revoked-in-handover`. That check's own floods are too small to have shown it (*reasoned*).
- **No thief is needed.** After four coordinators have left, a compaction fills the room. One missed orphan then makes each uncompacted peer name 2.2 MB.
- A revoked thief voids a bookmark with 206 bytes, and 304 KB are named again.
- One full tablet stops all denials of unknown and cut-off keys, in every region. If a restart loses the waits, 6 of 1,000 worlds serve an outdated roster.
- **A flood reaches everyone,** even after its author is revoked. Each device takes 8.3 MB:

| stolen | peers | 99% of rooms are full after | day 7: extra in a meeting | unfinished meetings | equal digests |
| --- | --- | --- | --- | --- | --- |
| a tablet | in camps | 41 h | 7 KB | 3% | 43% |
| an admin | in camps | 137 h | 11 KB | 4% | 36% |
| a tablet | at random | 21 h | 48 KB | 15% | 1% |
| an admin | at random | 129 h | 51 KB | 16% | 5% |

We tried to mend it. In `dead-floods`, 150 puppets of a revoked admin have each revoked 260 keys, and the link carries 0.25 MB.

| | `dead-floods` | the two scenes, after a flood |
| --- | --- | --- |
| the design | 8.6 MB | wrong yes |
| a room of 1,024 | 0.23 MB | wrong yes |
| fetch unknown keys only if the difference is small | 0 | wrong yes |
| [permanent marks](permanent-marks.md) | at least 5.7 MB | wrong yes in one |
| a room for each signer | not tried | right |

Rooms by signer need shares down the tree and lists by signer, which is the old protocol for orphans again (*reasoned*).

## What was built instead

The wire stays version 3, and the orphans' bounds are [limit D](../../docs/promises.md#what-no-system-can-do). Only the storing was unified, in [one home](../decisions/home.md).
Two by-products needed no new wire: [a yes after equal digests](../decisions/later-enrollments.md), and [reading an announcement early](../decisions/reading-early.md).
