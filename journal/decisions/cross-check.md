# A device asks about every key of which it holds or has compacted an enrollment

## The problem

Five bugs had one cause. A round of unattached revocations is bounded, and past each bound a revocation stayed behind although the peer knew its key: [13](../bugs/bug-13-revocations-left-behind.md) after a compaction, [146](../bugs/bug-146-a-large-dead-subtree.md), [481](../bugs/bug-481-a-revoked-thief-plants-revocations.md) and [2400](../bugs/bug-2400-more-revoked-subkeys-than-are-named.md). [2454](../bugs/bug-2454-subkeys-are-named-again-and-again.md) was the cost of one such bound. All ask which keys are in two sets, each of which a thief can make large.

The bounds were there because catching up waits for the round. Without them, a revoked thief could have kept devices from answering.

## The options

| option | why not, or why |
| --- | --- |
| Let the inquiry go on without a bound | Catching up waits for it. A depot would also send 3 bytes for each key that was ever cut off, to each phone and after each new fact. |
| Let `compact` keep the enrollments of unrevoked keys | Those are the flood that it is run to delete. |
| Keep the dropped keys in the index | A repair builds the index from the log, which no longer has them. |
| Let offers name the quiet revocations | Tried before ([patch](../bugs/bug-481-offer-quiet-ones.patch)). They then reach new devices and the reserve. |
| Announce it by a feature bit | The bits are part of each meeting's salt, and all 12 are nearly used. `Able` costs 3 bytes, and none in an idle meeting. |
| **A step of its own behind the rounds, by ranges, with the shorter list crossing** | Chosen. It has no bound, and nothing but the meeting's outcome waits for it. |

## How it works

`meeting/leftovers/cross_check.rs` and [the protocol](../../docs/protocol.md#the-cross-check) have it. Three choices matter.

- **The inquiry stays ahead of it.** That has the fair order, so a short meeting still brings the oldest keys' revocations before a thief's. The cross-check skips the keys that it has covered. So a device with under 8,192 dead keys and no compaction sends no more hints than before.
- **A range in vain is remembered under the peer and both lists.** No list of harmless changes has to be right, as in [turnover](turnover.md). A round is spared only if the cross-check brought nothing either.
- **Hints are salted, and all matches are sent.** So no thief can hide a key behind a hint.

## What a thief gains

- **A place on the disk.** Each key that it had enrolled costs 8 bytes for good, in memory too, and its revocation of about 200 bytes can still come after a compaction. It could have sent that revocation before the compaction, so each cycle of flood and compaction leaves at most 4% more than it could already.
- **Airtime.** See bug 481. With both lists flooded, a first meeting with each peer costs up to 3 bytes for each of its keys.
- **A key with the first 8 bytes of a dropped one** gets one revocation past the room. Among a million dropped keys that takes 2^44 tries.

## What is left

- A device that has never held an enrollment of the key is held to the rooms (bug 13).
- A snapshot does not carry the dropped keys, and compactions by earlier releases have left none. A damaged block loses 511 of them, with a warning in the log. Any other failed read fails the meeting or the compaction.
- A meeting that is cut during the cross-check has agreed on all else, so the device answers. It is reported as cut.
- The first cross-check after a start reads all dead enrollments, where the inquiry reads the first 8,192. All meetings share that work, in pieces ([bug 12620](../bugs/bug-12620-a-restarted-depot-stalls-on-its-dead-keys.md)).

## Wrong guesses

- **That `dropped-keys` was a free name.** An earlier release had a file of that name, which each start deletes. Only the test with a restart showed it.
