# Bug 20: a cut-off carrier handed over only some of its revocations

## How it showed
An honest tablet whose admin was revoked was the only carrier of other revocations. Its peer refused it, and got about half of 60. After the stolen admin had revoked 40 puppets, it got 3 of 8.

## Cause
A refused peer could hand over 32 revocations, and chose the latest.

## Fix
It hands over up to 224, within 128 KiB. The latest take turns with the recent ones of each subtree, so junk takes at most half of the places from other subtrees.
The limit of 32 was there to bound the signatures that a thief can have checked. That stays: a revocation that is verified in vain counts as seven.
An earlier release reads the first 32 and skips the rest. 224 stays below the 256 messages that it lets wait.

## Test
`thieves/wrong_yes/cut_off.rs`, `thieves/limits.rs`, and the scene `cut-off-carrier`.

### Tests that were replaced
`limits::last_words` demanded that the 33rd valid revocation be dropped. It now demands that of the 225th, and `forged_last_words` that nothing is read after 32 forged ones.

## What it cost
A refused device sends up to 224 revocations at each call where it sent 32. A call by a carrier of 230 sent 55 KB, since it cannot tell which the peer has.
The program of `d65c0dc` took 31 of those from it, and ended the meeting as refused, with no fault.

**Left:** a cut-off carrier's revocations beyond those 224, and those of other devices' subkeys, stay behind until it is rescued or they are exported. Both have tests that are expected to fail.
Mending them needs a comparison of marks with a peer that is not admitted, which was not tried.

## The independent check
A carrier of 224 was compared with one of 32, at four speeds and with early cuts. Revocations are taken as they arrive, so a short call is nearly as good as before: 20 against 28 after 0.6 s, and 5 against 13 after 20 s at 500 bytes a second.
A whole refused call takes 2.4 s of the standard radio where it took 0.6 s. At 125 bytes a second the hearer gives up after 30 of them. The replaced test is as strict, with its new companion.
