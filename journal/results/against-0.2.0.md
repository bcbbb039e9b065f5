# The meeting against release 0.2.0

**Of the 11 targets that were measured again, one is met:** a single revocation beside live thieves. Every answer was right in all six runs.

The two builds took turns, three times each, on a virtual machine of their own with 32 cores (AMD EPYC). Each run was `scripts/speed meetings --seed 270112`, a seed on which nobody had tuned.
The devices are real processes with 3 million facts, on the standard link. [The method](../decisions/measuring-on-the-link.md) has the rows. Each cell lists all three runs.

- **The two rows of 200 keys and the thief's airtime were left out** for lack of time. Their last figures are [below](#the-earlier-run).
- `233065d2` has neither the stream for backlogs nor signatures with AVX-512 IFMA.
- The host withheld its processors for 199 core-seconds in the new build's second run, 27 in its third, and 75 in the release's third. In the other runs it was under 4.

| round trips until in force, slowest 1% of 300 meetings | `077a285c` | `233065d2` | target |
| --- | --- | --- | --- |
| 1 to 4 keys | 0.93, 1.03, 0.99 | 0.94, 0.96, 0.93 | 0.9 |
| the same on a phone's flash | 1.23, 1.22, 1.25 | 1.22, 1.25, 1.30 | 1.1 |
| 1 key beside 1 to 30 live thieves | 6.94, 6.80, 6.98 | 1.06, 1.09, 1.04 | 1.2, **met** |
| 25 keys | 2.67, 2.73, 2.76 | 2.43, 2.46, 2.50 | 1.5 |
| 25 keys beside thieves | 6.95, 7.04, 7.01 | 2.70, 2.74, 2.70 | 2.5 |
| 1 key while the device's cores do bulk work: until it answers no | 4.70, 3.96, 5.77 | 1.90, 2.90, 1.77 | 1.2 |
| the same, until its feed shows it, as that row was timed before | 5.57, 4.65, 6.51 | 4.48, 5.88, 4.74 | |

| cost | `077a285c` | `233065d2` | target |
| --- | --- | --- | --- |
| 150 facts each way: CPU ms of both sides | 129, 144, 146 | 59.1, 61.6, 69.6 | 45 |
| the same: syncs | 163, 165, 167 | 16.3, 15.9, 16.3 | 12 |
| 30 facts: CPU ms | 21.7, 24.7, 24.2 | 15.5, 16.7, 18.9 | 14 |
| the same: syncs | 23.7, 23.4, 23.9 | 7.08, 7.08, 7.08 | 6 |
| meetings a second for a depot's core | 25.8, 27.2, 23.6 | 31.7, 24.8, 35.5 | 80 |

**The bad day at a depot** was run three times later, on this work with the stream and IFMA, on a machine with little else to do. All 500 callers had the 500 revocations after **10.5, 11.0 and 12.1 s, where the target is 10**, and after 13.4, 12.9 and 15.7 s with a kill at the peak.
No meeting was cut, the API's slowest 1% took at most 1.5 ms, and the depot held 142 MiB. It spent 68 to 79 ms of CPU for each caller. Release 0.2.0 ran in turn, and gave no figure: after about 195 s the lab could open no further link on loopback.

## What has changed since the earlier run

The seeds and machines differ, so only a change beyond the release's own counts.

- **1 to 4 keys are as fast as in the release,** on either disk: the ranges overlap, and the medians are 0.79 and 0.99. [The path](../decisions/path-of-a-revocation.md) has the steps.
- **25 keys** fell from 2.70 to 2.46, and beside thieves from 2.91 to 2.70, while the release did not get faster. The link alone takes 1.92, and [no earlier flight is without a leak](../rejected/dated-first-flight.md).
- **Beside bulk work** a revocation [no longer waits for the import](../decisions/ahead-of-a-commit.md), but the feed still does, and gained nothing that these runs show. The worst single answers took 3.3 to 4.7. Neither those nor the rest of the tail were traced on this machine.
- **A meeting's cost and the depot's rate** are within the earlier run's noise.
- No row has news on both sides beside a flood, which is what [the filter](../decisions/filter-of-the-tally.md) is for.

## The earlier run

**One of 14 targets was met:** a single revocation beside live thieves. Every answer was right in all six runs.

The two builds took turns, three times each, on an idle virtual machine with 32 cores (AMD EPYC). Each run was `scripts/speed meetings --seed 270110`, a seed on which nobody had tuned.
The devices are real processes with 3 million facts, on the standard link. [The method](../decisions/measuring-on-the-link.md) has the rows. Each cell lists all three runs.

| round trips until in force, slowest 1% of 300 meetings | `077a285c` | `a492c558` | target |
| --- | --- | --- | --- |
| 1 to 4 keys | 0.96, 1.01, 1.00 | 1.00, 1.04, 1.00 | 0.9 |
| the same on a phone's flash | 1.26, 1.32, 1.28 | 1.34, 1.35, 1.37 | 1.1 |
| 1 key beside 1 to 30 live thieves | 6.64, 6.68, 6.67 | 0.99, 1.02, 1.04 | 1.2, **met** |
| 25 keys | 2.65, 2.89, 2.66 | 2.70, 2.72, 2.64 | 1.5 |
| 25 keys beside thieves | 6.74, 6.64, 6.68 | 2.85, 2.93, 2.91 | 2.5 |
| 200 keys | 8.49, 8.85, 8.75 | 5.79, 5.96, 5.79 | 3.8 |
| 200 keys beside thieves | 15.6, 16.2, 14.9 | 7.17, 7.75, 7.35 | 5 |
| 1 key while the device's cores do bulk work | 5.39, 5.10, 5.97 | 4.49, 3.96, 3.65 | 1.2 |

| cost | `077a285c` | `a492c558` | target |
| --- | --- | --- | --- |
| 150 facts each way: CPU ms of both sides | 128, 172, 140 | 62.3, 66.5, 66.2 | 45 |
| the same: syncs | 165, 166, 166 | 16.8, 16.8, 16.8 | 12 |
| 30 facts: CPU ms | 21.9, 29.3, 23.5 | 15.8, 16.7, 16.5 | 14 |
| the same: syncs | 23.6, 23.4, 23.6 | 7.08, 7.08, 7.08 | 6 |
| meetings a second for a depot's core | 25.5, 26, 24.8 | 32.2, 32.6, 36.1 | 80 |
| a live thief's share of a small fleet's airtime, % | 49.5, 49.3, 49.4 | 48.6, 48.9, 49.3 | 5 |

### What the misses have shown

- **A few keys, and 25, gained nothing.** On a phone's flash all three runs were slower than before, by about 5%. That was not traced. [A longer first flight](../decisions/long-first-flight.md) helps 25 keys, and is off because it leaks.
- **200 keys** take 4.8 round trips in the median meeting, where [short runs](../decisions/bursts.md) gave 4.2. The earlier release also slows down over 300 meetings, from 4.7 to 7.4. The revoked keys that pile up are the likely cause, which was not traced.
- **Bulk work** holds [the commit lock](../decisions/right-of-way.md), and not the processor.
- **A usual meeting is one commit for each side,** of [seven syncs](../decisions/cost-of-a-commit.md). The [profile of what is left](../decisions/commit-by-runs.md) is flat.
- **The thief's share** stays, since [the ration lost](../decisions/ration.md).

### With a peer of 0.2.0

The listener ran `077a285c`, and the dialer that release or `ae55698f`, in turn. These are quick runs of 14 to 45 meetings, on a machine with other work, and each figure is a run's slowest meeting. Every answer was right.

| round trips | the dialer is 0.2.0 | the dialer is new |
| --- | --- | --- |
| 1 key beside thieves | 7.96, 8.02, 7.95 | 7.99, 7.88, 8.01 |
| 25 keys beside thieves | 6.38, 6.26, 6.36 | 6.26, 6.27, 6.37 |
| 200 keys | 7.02, 7.18, 7.06 | 6.93, 7.19, 6.95 |
| 200 keys beside thieves | 10.9, 11.1, 11.1 | 11.7, 11.1, 11.1 |

A new listener with an earlier dialer was not timed.

### The bad day at a depot

One run of `ae55698f`, with 500 callers and 100,000 facts, on a machine with other work. All had the 500 revocations after **19.8 s, where the target is 10**, and after 22.5 s with a kill at the peak.
Four meetings were cut, and none of those callers lacked a revocation. The API's slowest 1% took 1.8 ms, and the depot held 176 MiB.
It spent 132 ms of CPU for each caller, so its 4 cores alone need 16.5 s. [The next step](../decisions/bad-day.md) is to pack the same facts only once.

## The bad day again

Release 0.3.0's page has 17.4 s for the bad day, where the runs above have 10.5 to 12.1 s. So `233065d2` and `40af0ddd` ran in turn, with seed 270141, on an AMD Zen 3 of 32 cores without IFMA. The runs above were of a later build than `233065d2`, so this does not repeat them.

| pair | `233065d2`: seconds; the depot's CPU ms for each caller | `40af0ddd` | seconds that their cores waited for the host |
| --- | --- | --- | --- |
| 1 | 26.0; 117 | 33.1; 133 | 222; 690 |
| 2 | 14.2; 81 | 15.5; 93 | 158; 13 |
| 3 | 27.1; 106 | 31.2; 127 | 751; 818 |

Every answer was right. The host was noisy, and one program's times differ by more than the gap in question. **But the later code was slower in every pair, and took 14 to 20% more CPU for each caller.** That suggests a regression, which was not traced.
In the first run of `40af0ddd`, two meetings were cut while their callers still lacked a revocation. Those callers called again, and got them.
