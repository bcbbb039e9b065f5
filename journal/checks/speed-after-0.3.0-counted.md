# The work on speed after release 0.3.0, counted

This follows [the count of the first fixes](fixes-after-0.3.0-counted.md). It counts the bug files numbered from 12200 to 12559, by their status lines on 2027-01-10. [The timing](../results/against-0.3.0.md) has the figures.

| | bugs |
| --- | --- |
| Filed | 24, of which 14 are fixed and 10 open |
| Earlier ones fixed | 11013, 11015, 11016, 11017, 11018, 11021, 11023, 11024, 11026, 11919 and 9400. Also 11907, which is 12300 |
| Earlier ones closed, with a rest that stays open | 11807 (12452), 11912 (12451) and 11913 (12450) |
| Earlier ones narrowed | 11215, 11022, 12106 and 2353 |
| Open in the whole project | 115, of which 13 are a wrong yes |

The wrong yeses that are open are 3, 13, 146, 481, 7201, 9900, 10801, 11215, 11600, 12400, 12450, 12451 and 12452.

Five independent checks tried the changes on real daemons. They found bugs 12201, 12302, 12401, 12402, 12453, 12551, 12553, 12554 and 12555.

On the last code, 98 of 100 repeats of the real run passed, at a load of about 60. The two failures are bugs 12558 and 12559. Of 700 new seeds of the simulator, two failed, which is bug 12557.

## Bred by these changes

| state | bugs |
| --- | --- |
| Fixed | 12200, 12302, 12401 and 12551 |
| Open | 12201, which is narrowed, 12553, and probably 12557 |

The fix of 12555 also lets a revoked thief cost an honest full team one period of refusals. Its file has that as a cost.

## Not checked by anyone else

The fix of 12556, and the second correction of 12551.

## Seen in the final timing, and not traced

- The slowest 1% of `late` took 2.22 to 2.35 round trips before bug 12201 was narrowed, and 2.32, 2.73 and 3.55 after it. The seeds differ, but that fix is the likely cause.
- The slowest meeting of a mixed pair took 7.63 in one run, which is worse than two devices of 0.3.0.
- A question through the API took 163 µs in place of 143, and a depot beside 500 callers held 174 MiB in place of 144.

## Not done

- The comparison of many kept spans (bugs 8903 and 6200) is a patch that was never compiled. Bug 2454 was only read.
- A store of 30 million facts was not finished in the time that it had. One of 12 million was measured.
- Bug 11600 had no new attempt.
