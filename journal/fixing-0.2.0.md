# Fixing the bugs of 0.2.0: the count and the cost

## Up to `98351676`

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| found by the checks of 0.2.0 (2001 to 2073) | 38 | 32 | 5 | 1 |
| numbered since (from 2100). About ten were admitted before, with no number | 107 | 66 | 7 | 34 |
| older ones whose state has changed | 15 | 8 | 7 | |

The README then listed 132 known issues, of which 30 had no marked test. Of the 43 scripts of the first checks, 41 passed at `c342c146`. The other two show bug 2030.

**Fixes bred 35 of these bugs,** or brought them back: 2150, 2151, 2250 to 2255, 2260, 2302, 2303, 2350, 2353 to 2355, 2452 to 2454, 2460, 2462, 2551, 2552, 2653, 2720, 2721, 2724, 2770 to 2772, 2774, 2775 and 2780 to 2783.
Twelve were open then: 2260, 2353 to 2355, 2452 to 2454, 2460, 2462, 2770, 2772 and 2774. Two corrections were undone, since they bred wrong yeses (2353; 2770 with 2774).
Every group of fixes failed its first independent check, and every group of corrections its second.

### What it cost

`5bb82a7d` and `e292d143` took turns on an idle machine with 32 cores, three times each: `python3 scripts/speed measure . --only meetings flash`, with `--only week` beside it on other cores. The later corrections were not measured.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.07, 1.13, 1.06 | 1.06, 1.08, 1.09 |
| the same on a phone's flash | 1.26, 1.47, 1.31 | 1.24, **1.62**, 1.23 |
| a week's backlog, s | 11.0, 6.8, 7.5 | 8.8, 7.7, 6.9 |
| an idle meeting of whole devices, bytes | 2,496 | 2,496 |

## Since then

| | bugs | fixed | partly | open |
| --- | --- | --- | --- | --- |
| newly numbered (from 3000) | 55 | 34 | 4 | 17 |

Of the 132 known issues, 39 have left the list, although five of those leave a rest under a new number (3100, 3303, 3422 for two, 3442). Bug 178 left because it could not be brought about. The README lists 115, of which 26 have no marked test.

**Fixes bred 18 of the new bugs:** 3301, 3302, 3304, 3320, 3322, 3340, 3360 to 3362, 3380, 3381, 3400 to 3402, 3421, 3423, 3440 and 3441. Four are open: 3302, 3304, 3320 and 3402. The fix of 771 was undone.
Every group of fixes again failed its independent check. Most corrections were made by whoever checked, and have had no check of their own.

### What it cost

`5bb82a7d` and `20b42e78` took turns as above, without `week`. The last corrections were not measured.

| | 0.2.0 | with the fixes |
| --- | --- | --- |
| slowest 1% of revocations, round trips | 1.12, 1.07, 1.08 | 0.99, 1.08, 1.00 |
| the same on a phone's flash | 1.22, 1.21, 1.22 | **1.23, 1.25, 1.25** |
| honest questions refused just after a contact, % | 0.053 | 0.053 |
| the same within the hour after | 0.46 | 0.46 |

The refusals are from one run each of `meetsync-lab bench refusals --seed 1 --devices 80 --days 3 --systems android`, at `260534a6`. It has kills and boots, but no damage or full subtree, so it misses most of the refusals that the fixes add. Each bug's file names those.

## Not done

- No check in the project lets daemons dial by themselves.
- The store's raw lookups are not private.
- `scripts/check-promises` has not run whole, nor have 50,000 fresh seeds. Of 1,000 in each mode but `--resuming`, three failed (bug 3460).
