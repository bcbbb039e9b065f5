# Bug 6202: on a full disk, a kill at rest stopped the answers

Status: fixed

**Found by** an independent check, on real daemons with `never_restored`.

**Cause.** Each meeting deletes the note at rest. On a disk with no byte left, the next write took its block, and no later note fitted.

**Fix.** A second file holds room for the note. It is deleted when the note does not fit, and made again as soon as the note is deleted ([the ballast](../decisions/ballast.md#the-note-at-rest)). The note itself lives no longer than before.

**Test.** `WithoutBallast` in `processes/converging/test_full_phone.py`. Both of its tests fail on 077a285c.
