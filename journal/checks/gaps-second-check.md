# A second independent check of the fixes for lost rosters and full subtrees

## Found

- [Bug 3420](../bugs/bug-3420-a-removal-below-a-lost-conflict.md), a rest of bug 371. Its fix bred [3421](../bugs/bug-3421-signing-anew-did-not-end-the-wait.md) and [3423](../bugs/bug-3423-the-checker-fails-a-version-above-a-lost-one.md).
- One of [bug 371's two arguments](../bugs/bug-371-an-answer-before-the-remnants.md#an-independent-check-of-those-two-arguments) is no proof.
- Real daemons show the briefed rest of bug 3000. A new device refused, met its sponsor again after that had restarted, and allowed the removed member.

## What held

- **3000:** a briefed device, whole or partial, refuses while its sponsor names the full subtree, also after its own restart. Another team's answers.
- **3322:** 0.2.0 awaits the declined roster, by both ways of going back.
- **The flush:** a signed roster that was then lost is awaited, from a daemon, from a command, and with 17 MB free. With 4 MB nothing is signed. 2,000 rosters in a row wrote 56 MB instead of 25, with at most 28 files in the store. No flush stays due after a compaction or a cut log.
- **1760:** four callers repeated a revocation throughout four repairs. None of 408 calls failed, against 38 of 467 before, and all new revocations outlasted a wipe. The import was not run again.
- **874** was only read.

## The history checker

`lacks_roster` now needs a roster that is not outdated, and that the device had: it listed, signed or was handed it, or met a holder after its last listing or on a full disk. A signing whose reply was lost counts too, if no client saw its roster.
Short real runs hardly reach that excuse, so `checker/tests/test_lost_rosters.py` is the evidence. Still no judge demands the refusal.
