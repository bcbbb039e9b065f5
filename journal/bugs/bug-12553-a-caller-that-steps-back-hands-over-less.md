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

**Not fixed.** A caller could keep its place until the first answers show that it carries nothing. That was not tried. The change stays, since the revocations of devices come first.

**Test.** None that shows it at will.
