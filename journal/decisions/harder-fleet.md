# A harder fleet, and its slowest revocations

**Problem.** In an independent run of 40,000 devices at `7e9863d`, the slowest 1% of revocations took 8.0 round trips. Our own schedule could not have shown that: its thief had a few meetings, and no device was really off.
Nor could our report say how much of such a figure is the flood, and how much a busy machine. [docs/fleet.md](../../docs/fleet.md) has the new schedule and figures.

## Two rehearsals

Each had 240 devices of 3 million facts and 4 hours of schedule, and ran once, on one machine of 32 cores that others kept 80 to 87% busy at the median.

    meetsync-lab fleet generate --devices 240 --days-behind 2 --out fleet.jsonl
    meetsync-lab fleet run fleet.jsonl --out out --max-rate 8

The first was one lab, and its second flood had a million facts. The second is of `6a3c2b5`: three labs on loopback at `--max-rate 2.67`, one of which was killed at the peak and started again 15 s later. It had the fix and the smaller flood that are told below.

| | first | second | target |
| --- | --- | --- | --- |
| promises broken; answers checked | 0; 18,613 | 0; 19,176 | 0 |
| **round trips to revocation: median, slowest 1%** | 1.12, **5.07** | 1.93, **4.72** | 4 |
| the same, beside a flood | 2.16, 5.43 | 3.16, 4.73 | |
| the same, beside none | 1.04, 2.12 | 0.90, 2.17 | |
| the slowest 1% on a busy machine; on a quiet one | 4.55; 5.12 | 4.66; 4.96 | |
| revocations that a cut meeting missed | 2 of 1,837 | 2 of 1,760 | |
| pairs no later than the ideal | 96.7% | 96.5% | 99.9% |
| the same, if it too brings cut-off devices no news | all 6,956 | all 6,934 | 99.99% |
| meetings with twice the floor that finished | 98.7% | 96.2% | 99% |
| times that a device which was due to answer did | 99.80% | 99.75% | 99% |
| the flood that is revoked after an hour: junk taken, and share of all airtime | 15 MB, 5% | 7 MB, 1% | |
| the one that never is | 99 MB, 43% | 737 MB, 81% | |
| processor time a meeting: each device; the lab | 61; 48 ms | 175; 78 ms | |

A fleet this small overstates some things. Nearly a quarter of its devices are stolen or cut off, and the floods reach every camp within the run.

## Where the slowest 1% spend their time

**On the air, beside a flood.** All of them were beside one, and a busy machine made no difference. In the second rehearsal they took 5.3 round trips at the median, and the air was in use for 3.6 of those. 72% were on the poor link, which had 2% of the meetings.

- **About 8 KB cross first**, where 2 KB do with no flood. Junk revocations overflow the announced sketch, so each side names up to 256 revoked keys, most of them junk, and the other must ask. By the limits that is 2 KB each way, and 0.6 KB more of pushed revocations.
  It takes 3.5 round trips of airtime on the poor link and 2.1 on the weak one. **Not mended.** The next thing to try is to name fewer keys of any one subtree, and to have [the flood search](flood-search.md) check that.
- **A window of junk went before the question.** A device with 50 to 256 junk revocations that its peer lacked guessed that rightly, and pushed 11 KB of them at once. Its request for an honest revocation waited behind that.
  It now sends one short message until the peer has named its keys. On two real devices that took 5.0, 6.8 and 10.1 round trips on the three links, and takes 3.4, 3.8 and 4.7 (`8340519`). The whole meeting is 0.4 round trips longer.

Beside a flood the poor link also moves next to nothing else: in some meetings of 5 s, 35 KB crossed and the only new facts were the revocations.

## What we guessed wrong

- **We took the larger flood for the harder one.** A million facts overfill their subtree on the driver, and meetings then leave it out: no device took more than 2,760. A flood that fits its allowance is passed on for ever, and keeps every meeting open until the link goes.
  So the second flood now has 200,000. It is why 3.8% of the meetings that had twice their floor did not finish.
- **The ideal owed news to devices that are cut off.** When the first flooder is revoked, so in effect are its 15 devices, and others refuse them. Every late pair of the second rehearsal is one of those, or follows from one.
  The old figure and its target stay, so a small fleet misses that. The new figure is beside it.
  It was defined after the first rehearsal, which had missed 99.99% with 99.5% when only the refused devices' own pairs were left out. It also drops two pairs that a cut-off carrier held and did not hand over.
- **Meetings that stay open overlap**, since the schedule is sped up and they are not: 57% of those that carried a revocation. What a device passes on is checked in full only in the others.

## For the large run

At 430 ms of processor a meeting, a machine of one core should dial at most one a second. With `--max-rate 1`, 1,000 machines need 940 s. Each device is first handed three days of facts, which is 60,000. With two days, 80 devices were ready in 4 minutes.
A machine's history is about 500 bytes a meeting, and 70 once compressed.
