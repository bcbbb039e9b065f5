# Bug 12553: in a crowd, a caller that steps back hands over less

Status: open (stall). If hundreds of devices call one depot over links of a few seconds, each gets its revocations of admins and devices first. But fewer of the removals and revoked subkeys that the callers carry reach the depot. They cross at the next meeting.

**Found by** an independent check of [stepping back](../decisions/revocations-first-in-a-crowd.md), which bred it. There were 200 callers with links of 3 s, on a machine with a load of over 100, so the figures are noisy.

| left behind | before | after |
| --- | --- | --- |
| phones without the revocations of devices, of 1,400 | 12 | 0 |
| phones without the removal, of 1,400 | 207 | 293 |
| the carriers' removals, of 350 | 39 | 64 |
| the carriers' revoked subkeys, of 350 | 73 | 109 |

**Cause.** A caller steps back unless it has already brought a fact. Its removals and revoked subkeys come only after the first questions, which wait for the revocations.

**Not fixed.** To keep a caller's place until its removals have crossed would delay the other callers' revocations of devices, which come first.

**Tried.** In [a patch](bug-12553-a-second-step-back.patch), a caller steps back once more when the first answers are in and its removals and revoked subkeys have crossed. So the notices of all callers wait for the removals of all. 250 real daemons called a depot over links of 7 s, in two alternating runs each, at a load of 50 to 80:

| left behind | without | with |
| --- | --- | --- |
| phones without all 300 revocations, of 250 | 119, 90 | 152, 95 |
| phones without the removal, of 250 | 112, 102 | 119, 114 |
| the carriers' removals, of 25 | 9, 9 | 7, 7 |
| the carriers' revoked subkeys, of 25 | 15, 13 | 14, 11 |

That is no clear gain, and it needs 1 MiB for each caller that waits the second time. It was not kept. The depot was short of processor time in all four runs, so a quiet machine might show more.

**Test.** `meetings/revocations_cross/stepping_back.rs` is marked. It ends one meeting where the daemon would let the caller step back. The caller then has all 300 revocations, and the depot lacks her removal. The test has no crowd and no daemon, and repeats the condition from `Link::carry`. So a fix in the daemon alone would not make it pass, and would need a test of its own.
