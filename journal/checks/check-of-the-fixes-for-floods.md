# An independent check of the fixes for floods

It tried the fixes of bugs 443, 590, 1581, 1900, 3152, 4200 and 4201 on real processes of a test build. That of bug 1740 was only read.

| bug | what was tried | result |
| --- | --- | --- |
| 4201 | a known key becomes a member's subkey | [a wrong no](../bugs/bug-4420-a-partial-device-denies-a-members-subkey.md), so the fix is undone. [Whole devices have the same](../bugs/bug-4421-a-whole-device-denies-a-members-subkey.md) |
| 3152 | 200 new devices, each with five meetings that broke at random. Up to 70 keys were revoked as admins, devices, subkeys or orphans, most of them enrolled again elsewhere. The sponsor was whole, partial, or of release 0.2.0 or 0.1.0 | no wrong yes, also after a broken meeting with an ignorant peer. Limit H was left out |
| 443 | 9,000 marks, with this build and both releases in either role | all 25 lacked revocations crossed in the first meeting. A later one takes 2.1 to 2.9 s, and 3.7 to 6.3 s with a release |
| 590 | 460 revoked keys whose sponsors fell in random order | all crossed |
| 1900 | `harder-floods` with its full floods, in a world of 200,000 facts instead of 3 million, once | every expectation held |
| 4200 | the first case again | 2 of 40 meetings are still cut |

A first run with the ignorant peer let its meeting run to the end, and saw yeses for revoked keys. Such a meeting catches a device up, so they are limit B.

## The changed tests and judges

- **`may_answer_early`.** The old rule demanded the stall of bug 3152, so it was wrong. The new one is a little looser than it need be: an answer names only its oldest witness, so it passes one that rests on a key above and on a newer, ignorant peer too. To close that, `witnesses_of` would count only keys above until the briefing.
- **The judge of bulletins.** The old rule forbade the cure. The new one allows one early bulletin a period, which must unlist a trusted key. Its checks of what is cleared are unchanged.
- **`test_rebooted_coordinator.py`.** The daemon signs after the meeting, so the wait is needed. But the control shares it, and no longer shows that the first bulletin is right with an honest second witness.
- **17 questions about marks.** It tests the new bound as the old test did the old. A peer without the bit may now ask 16 too, which costs no more than one with it.
- **The two tests of the wait for orphans.** Their old fall causes no wait any more. They assert the same, also that there was a wait.
- **`full_carrier.rs`.** The link and the assertions are the same.
- **The recorded meetings.** Recording them once more with release 0.1.0 passed.
- **The planted `bulletin-too-soon`.** It means the same, by reading. It was not run.
