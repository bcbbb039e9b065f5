# A round that brought nothing is remembered under a digest of the whole store

## The problem

Each retired device leaves about seven unattached revocations. An offer names 4,096, so from about 600 retirements on, a device that joins never gets them all. Its revoked keys then differ from an older device's for good, and every meeting of the two has a round ([bug 12300](../bugs/bug-12300-turnover-makes-meetings-grow.md)).

## The options

| option | why not, or why |
| --- | --- |
| Let the sets converge, by larger offers and rooms, or by sums in the index | 70,000 revocations are 14 MB for each new device, and a root's room holds 16,384. More room is more for a thief too, which widens bugs 145 and 4200. |
| Name only what is new since the last meeting | That names more than the fair offer does. By arithmetic a phone's room would be full after 2,300 retirements in place of about 10,000, and later revocations would stay behind. |
| Choose the offer by key, so that all devices have the same pages | A thief can choose keys. "Known longest" is what protects the honest ones. |
| Remember a round for every peer with the same digest | A liar could claim that digest, offer nothing, and so hide an honest peer's revocations. |
| Remember a round across changes that cannot matter | Designed, and not built. See below. |
| **Remember a round while neither store has changed, keep the pages, and make a round cheap** | Chosen. Equal inputs give an equal result, so no list of harmless changes has to be right. |

**Across changes.** Each side would have hashed the keys that were enrolled, revoked or cut off since the remembered round. Equal hashes would have spared the next. About ten kinds of change had to void the memory, such as an admin's fall, or a new member while revocations of strangers were left out. A review rejected it: one kind missing from that list is a silent wrong yes, and a later change of what a device asks for would break it unnoticed.

## What was built

A side remembers a round only if all was agreed, neither side asked for a revocation, and no other salt could have changed that. The digest covers the log's length and last checksum, the revoked keys, the caps, `keep` and the release. A wipe, a restore, a repair or a compaction changes it. A raised allowance is no input of a round, and the facts that it lets in change the log.

The round's name replaces the revoked keys in `Everything`. That needs no message and no feature bit, and release 0.3.0 sees a fingerprint that differs, as it did before. Such a match does not count as equal revoked keys, so the agreement covers no later enrollment.

## The figures

These are single runs of optimised daemons on a busy machine. The depot is a root, and the callers are whole devices that joined after the retirements. Times are the depot's processor, with its maintenance in the next 1.5 s.

| retired devices | none | 1,200 | 2,500 | 10,000 |
| --- | --- | --- | --- | --- |
| idle meeting after a restart of both, bytes before | 2,459 | 7,700 | 8,200 | 10,100 |
| after | 2,459 | 2,459 | 2,459 | 2,459 |
| its processor, before | | 160 ms | 320 ms | 1,800 ms |
| after | 16 ms | 5 ms | 10 ms | 12 ms |
| one more retirement, before | | 180 ms | 430 ms | 1,800 ms |
| after | 7 ms | 26 ms | 34 ms | 43 ms |
| the same with six callers at once, before | | 1,200 ms | 2,900 ms | 10,700 ms |
| after | 19 ms | 98 ms | 80 ms | 71 ms |

- The column "none" has 10,000 devices that are still live, and was measured after the change only.
- The idle times are of restarts at which the root did not sign a bulletin. Signing one lists the unattached revocations, in 1.4 s at 10,000.
- The bytes of the check's own case, in which the two offers differ, fell from 154 KB to 2.5 KB. The bytes after a retirement are unchanged, at 8 to 35 KB against 3.5.
- With six phones as callers at 10,000, a retirement fell from 1,750 to 120 ms, and an idle meeting from 12.8 to 2.7 KB.

By itself, the cheaper offer took the check's retirement at 10,000 from 2.2 s to 0.05 s, on a test build. The cache file changes only the meetings after a start, and the idle ones.

## Wrong guesses

- **That the offer was all of the cost.** If each retired device also leaves one subkey that was never revoked, the depot has over 8,192 dead keys. A retirement then still cost 1.8 s, and 14 s with six callers, where it had cost 2.8 and 19. The list is now kept across a retirement at that size too, which gives 0.1 and 0.3 s on a test build.
- **That two devices with equal pages need no memory.** A young device holds exactly the old one's offer, so their pages are equal while their sets differ.
- **That the name could travel as `Held`.** It worked, but the three first questions were still asked and answered. In the first fingerprint it costs no byte.

Meetings do not share the work of listing the dead keys. That work gives up its turn, so an honest meeting could wait for a thief's, which gets few turns.
