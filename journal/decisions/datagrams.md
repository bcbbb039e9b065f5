# A revocation in one datagram

## The problem

A revocation waits for a meeting, although a bystander could overhear it and a packet radio could carry it for miles. The usual one has 206 bytes, and one with a cosigner 368.
An iPhone hears 124, and Meshtastic carries 233. The hearer already holds the consents, so they can be left out. But the datagram must then say which ones, and anybody can send anything.

## What it names

| option | the usual one, sealed | against a thief |
| --- | --- | --- |
| the whole revocation | 235 bytes | needs nothing, but fits neither radio. Kept for when no short form applies |
| 8 bytes of the key | 106 | The thief gives its key thousands of sponsors. The hearer must try each consent, or stop early and miss the honest one. The thief also chooses its key, and can grind two that begin alike |
| 4 bytes of the enrollment's id, as in a meeting | 102 | A twin takes 2^32 tries. A meeting retries then, and a datagram cannot |
| **8 bytes of the enrollment's id** | **106** | One lookup, one rebuilt fact, at most nine signatures. The sponsor makes that id, and a twin of it takes 2^64 signatures |

The search through a key's enrollments falls to the sender, which looks at the first 17 live ones in each role. With the first 17 of all, an accomplice could hide a device's enrollment behind enrollments as an admin.
The price: a hearer that knows the key only under another sponsor cannot take the short form.

**Sealing** costs 28 bytes. Without it an outsider would read ids that link sightings, and could make every device in range check signatures. A nonce made from the contents would save 12,
but a device could then be followed by the bytes that it repeats. 106 still leaves 18 for a service's UUID in an advertisement. Two cosigners need 236, and miss Meshtastic by 3. Encryption rules out the amateur bands.

## What is sent

| option | why not |
| --- | --- |
| repeat whatever is heard, once | A thief, or anyone with recordings, fills the channel. What came by a meeting is never sent |
| rotate the latest few, as an announcement does | Two stolen coordinators take all five places. A meeting has a search behind that, and a broadcast has nothing |
| one Trickle timer for the radio, newest first | A flood resets it for ever, and always has something newer |
| **a timer for each key, and turns down the tree** | Chosen. Beside three stolen admins who revoke ten keys in every turn, an honest revocation goes within 6 turns, and a thief's own within 3 |

Timers follow the store's list of the 256 latest revoked keys, which is already fair and lasts over a restart. A key joins it once, so replays need no memory of their own.
Unlike Trickle's, the first sending is never left out, or a replay could silence a relay. Timers stop, since 256 that went on at the longest interval would take a sixth of all turns for ever.
The library counts turns and reads no clock, so one rule serves an advertisement and a modem.

**Once for each key was not enough.** A thief can reach a relay first, with a valid revocation of its own key that names an enrollment which only that relay holds, and so use up the one time.
So a datagram that names an older enrollment, or the same in fewer bytes, replaces it. A thief can repeat that only once for each enrollment that it has paid for, and only with one that travels better.
The relay keeps the bytes that it heard: packing them again failed where the thief's enrollments had come first.

## The rules of a relay

The app gives each radio **turns**, and a turn sends at most one datagram.

- It sends the revocations of the 256 roots, admins and devices that were revoked last, from the list in which each subtree can push out only its own, and of up to 256 more that have come since it started and are still being repeated, shared down the tree. It does so only while the key has a live enrollment. A subkey's is taken, but not passed on.
- Each has a timer after Trickle (RFC 6206). It is due in the next turn, and then after intervals that double, 12 times in all over about 3,000 turns. A repeat is left out if that key's revocation was heard twice since the one before. The first sending never is.
  After a start they are put in order, the latest first but with subtrees taking turns. The n-th is due in the n-th turn, and goes on from the n-th interval, if there is one.
- Among those that are due, subtrees take turns at every level, and a key goes before all that lie below it.
- A key gets a timer once, whatever is replayed. There is one exception, since the stored revocation may be a thief's that is too long or names an enrollment that nobody else holds.
  If a valid datagram names a better enrollment (a live one before one that is cut off, and then the one that the relay has held longer), or the same one in fewer bytes, the relay passes that on instead, and starts the timer again. Form 0 ranks last.

## What it gains

[The simulation](../results/datagrams.md): with a quarter of a team in earshot, 99% in 2.7 hours instead of 4.8. We expected more of long-range radios: 25 of them give 4.7, or 3.9 if the revocation is signed beside one.
Through two direwolf modems at 1,200 baud, with turns of 2 s, a revocation was in force about 4 s after it was signed. Nothing has been on the air.

Six bugs were planted by hand in the rules above. The tests missed one, that a key goes before those below it, and have a case for it now.
