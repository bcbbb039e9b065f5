# Fixing the bugs of 0.2.0: the count and the cost

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| found by the checks of 0.2.0 (2001 to 2073) | 38 | 32 | 5 | 1 |
| numbered since (from 2100). About ten were admitted before, with no number | 107 | 66 | 7 | 34 |
| older ones whose state has changed | 15 | 8 | 7 | |

The README lists 132 known issues, of which 30 have no marked test. Of the 43 scripts of the first checks, 41 passed at `c342c146`. The other two show bug 2030.

**Fixes bred 35 of these bugs,** or brought them back: 2150, 2151, 2250 to 2255, 2260, 2302, 2303, 2350, 2353 to 2355, 2452 to 2454, 2460, 2462, 2551, 2552, 2653, 2720, 2721, 2724, 2770 to 2772, 2774, 2775 and 2780 to 2783.
Twelve are open: 2260, 2353 to 2355, 2452 to 2454, 2460, 2462, 2770, 2772 and 2774. Two corrections were undone, since they bred wrong yeses (2353; 2770 with 2774).
Every group of fixes failed its first independent check, and every group of corrections its second.

## What it cost

`5bb82a7d` and `e292d143` took turns on an idle machine with 32 cores, three times each: `python3 scripts/speed measure . --only meetings flash`, with `--only week` beside it on other cores. The later corrections were not measured.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.07, 1.13, 1.06 | 1.06, 1.08, 1.09 |
| the same on a phone's flash | 1.26, 1.47, 1.31 | 1.24, **1.62**, 1.23 |
| a week's backlog, s | 11.0, 6.8, 7.5 | 8.8, 7.7, 6.9 |
| an idle meeting of whole devices, bytes | 2,496 | 2,496 |

The share of honest questions that are refused was not measured: `meetsync-lab bench refusals` printed nothing in the 150 s that it was given. Each bug's file names the refusals that its fix adds. The largest is a new device's longer wait (bug 2453).

## Not done

- No check of real processes drops unsynced writes, lets daemons dial by themselves, follows every refusal's cure, or fills the disk in every command.
- No seeded test holds each read of the API on a partial device against a whole one.
- `scripts/check-promises` has not run whole, nor have 50,000 fresh seeds.
