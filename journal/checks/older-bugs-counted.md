# The older wrong answers and the stalls at the limits, counted

This follows [the count of the work on speed](speed-after-0.3.0-counted.md). It counts the bug files by their status lines on 2027-01-10, against `bfbd09b2`.

| | bugs |
| --- | --- |
| Filed, from 12600 to 12952 | 42, of which 25 are fixed, 16 are open, and one is a case of limit C |
| Earlier wrong yeses fixed | 146, 2400, 10801, 11215 and 12452. Also 481, where the peer holds the enrollment |
| Earlier stalls and costs fixed | 2012, 2454, 6200, 8903, 10802, 11019 and 11900 to 11906. Also 11908, which had been fixed before, and 11909, up to a size |
| Earlier ones that were a judge's mistake | 12557, 12558 and 12559 |
| Narrowed, and still open | 3, 13, 55, 292 (now 12802), 2353, 2605, 3151, 4260, 4421, 7201, 8900, 9902, 11111, 11600, 11910, 12301 and 12450 |
| Attempted in vain | 83, 772, 1015, 1320, 2603, 3384, 12553 and 12803 |
| Shown to be forced, with a second reader | 12800, and the main case of 12852 |
| Left, since earlier attempts answer the proposed fix | 31, 284, 330, 1030, 1522 and 5104. For 16 that fix already holds in signed requests |
| Not attempted, or only weighed | 54, 81, 145, 443, 522, 3320, 6504, 11022, 11911, 12201, 12400 and 12451 |
| Moved from "What no system can do" back to the known issues | 13, of which 2400 is fixed |
| Open in the whole project | 121, of which 21 are a wrong yes, 5 another wrong answer, one a loss, one a suspected loss, and 5 need old data |

The wrong yeses that are open are 3, 13, 772, 1015, 1320, 1522, 2353, 3384, 4260, 5104, 7201, 9900, 11110, 11600, 12400, 12450, 12451, 12600, 12802, 12852 and 12906. Nine of them had been listed as limits.

## Bred by fixes

| | fixed | open |
| --- | --- | --- |
| by these fixes | 12602, 12620, 12621, 12651, 12670 (a wrong yes), 12907, 12909, 12920, and two of the three alarms of 12910 | 12622, 12671 and 12672 |
| by the earlier fixes | 12902 and 12903 | |

Bugs 12911 to 12913 are not traced, and may be bred too. Bug 12672 lets one stolen key stop answers outside its subtree until the next meeting, if a root's meeting is cut early. The fix was kept, since the yes that it ends is worse.

## What was checked

- Three independent checks tried `bfbd09b2`: the core at 30 million facts, the clients against the promises, and the operator's tools. They found bugs 12850, 12851, 12900 to 12905 and 12950. TLS on real connections and guardians' petitions were not tried.
- Three more tried the changes, and found bugs 12620 to 12622, 12670 to 12672, and 12907 to 12909.
- [A fleet of 40,000](../decisions/whole-fleet-third.md) ran `bfbd09b2`, and so none of these fixes.
- Four of 133 repeats of the real run failed, at a load of 50 to 230. Two were the judges' mistakes, and are mended. The others are bugs 12911 and 4201, and can still fail the suite. So can bug 12921 on a starved machine. On the last code, 99 of 100 further repeats passed, and the other is bug 12913.
- Four of 2,000 new seeds of the simulator failed, which is bug 12912.
- None of these fixes was timed on an idle machine.

These open bugs have no marked test: 59, 1770, 4001, 4200, 5054, 5055, 7102, 8100, 10901, 11916, 12905 and 12911 to 12913.
