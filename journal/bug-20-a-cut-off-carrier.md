# Bug 20: a cut-off carrier handed over only some of its revocations

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
An honest tablet whose admin was revoked was the only carrier of other revocations. Its peer refused it, and got about half of 60. After the stolen admin had revoked 40 puppets, it got 3 of 8.

## Cause
A refused peer could hand over 32 revocations, and chose the latest.

## Fix
It hands over up to 224, within 128 KiB. The latest take turns with the recent ones of each subtree, so junk takes at most half of the places from other subtrees.
The limit of 32 was there to bound the signatures that a thief can have checked. That stays: a revocation that is verified in vain counts as seven.
An earlier release reads the first 32 and skips the rest. 224 stays below the 256 messages that it lets wait.

It then names the other keys among the 2,048 that it last learnt to be revoked, subkeys too, and the refuser asks once for up to 400 that it trusts (`meeting/last_words.rs`). What has crossed is not asked for again, so further calls bring the rest of those. It uses the feature bit of bug 13. The first message with a forged one ends it.

## Test
`thieves/wrong_yes/cut_off.rs`, `thieves/limits.rs`, and the scene `cut-off-carrier`. The tests of 300 revocations and of another's subkey were expected failures before the names.

### Tests that were replaced
`limits::last_words` demanded that the 33rd valid revocation be dropped. It now demands that of the 225th, and `forged_last_words` that nothing is read after 32 forged ones.

## What it cost
A refused device sends up to 224 revocations at each call where it sent 32. A call by a carrier of 230 sent 55 KB, since it cannot tell which the peer has.
The program of `d65c0dc` took 31 of those from it, and ended the meeting as refused, with no fault.

The names add up to 16 KB and a round trip to a refused call. A refused peer learns which of the keys that it names are trusted, and can have 16 more signatures checked in vain.

**Left:** one call hands over at most 624, and a revocation that 2,048 later ones have pushed out stays behind until the carrier is rescued. A test is expected to fail.
A call can also return before the refuser has stored all that it was sent: on a very busy machine `cut-off-carrier` asked 0.7 s too early, and got 13 yeses.
Some bound is forced while a peer that is not admitted may send only so much: it may be the thief, and two different sets of revocations that are larger than that give the same bytes. That a thief's junk can push other subtrees' subkeys out of the 2,048 is not forced: that is [bug 147](bug-147-last-words-behind-a-flood.md).

## The independent check
This was of the first 224, before the names were added.
A carrier of 224 was compared with one of 32, at four speeds and with early cuts. Revocations are taken as they arrive, so a short call is nearly as good as before: 20 against 28 after 0.6 s, and 5 against 13 after 20 s at 500 bytes a second.
A whole refused call takes 2.4 s of the standard radio where it took 0.6 s. At 125 bytes a second the hearer gives up after 30 of them. The replaced test is as strict, with its new companion.

A second check was of the names. It found bug 147, on real daemons. By reading, a refused peer can have no more verified than is said above. The argument forces a bound on one call, but not that further calls name the same keys.
