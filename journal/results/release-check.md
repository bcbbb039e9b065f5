# The release check

## Real faults

[The history checker](../../verification/checker/README.md#on-several-machines) ran 50 daemons on 10 virtual machines of one core, with the README's command, through power losses, partitions, pauses and full disks.
"Mixed" fleets started on the last release, `bafd728`, and were upgraded device by device (`--old-program`). Every run that was made is listed.

The last two had 330 s of load, at `391a7c8`. **The library changed twice more, in `5414d45` and `4d48b56`.** Since then only the test command and 30,000 seeds have run.

| | one release | mixed |
| --- | --- | --- |
| power losses / partitions / disks filled | 56 / 3 / 33 | 56 / 3 / 24 |
| requests / answers judged against the rules | 406,797 / 76,666 | 423,995 / 78,236 |
| complete / partial meetings | 4,222 / 122 | 4,344 / 33 |
| wipes / repairs / compactions | 30 / 71 / 46 | 40 / 63 / 38 |
| upgrades, and those of a damaged store | | 32, 14 |
| signed requests allowed / keys revoked by a datagram | 298 / 549 | 62 / 91 |
| answers for one team just after a refusal for another | 40 | 34 |
| trusted devices that ended with the same digests | 30 of 30 | 30 of 30 |
| **violations** | **0** | **2**, which we take for the judge's mistake ([below](#what-is-open)) |

Earlier runs had 480 s of load and 56 power losses each:

| commit | fleet | requests | answers judged | disks filled | violations |
| --- | --- | --- | --- | --- | --- |
| `af4eb1e` | one release | 599,752 | 101,169 | 41 | 220, of one bug: a wrong reason for a refusal. Mended |
| `af4eb1e` | mixed | 549,046 | 98,326 | 35 | 101 of the same bug, on the old release, and one mistake of the recorder's |
| `fba86de` | one release, with the recorder's faults three times as dense | 534,513 | 89,504 | 108 | one mistake of the judge's |
| `d196af2` | one release | 563,092 | 96,621 | 25 | 0 |
| `d196af2` | mixed | 530,278 | 88,735 | 36 | 0 |
| `391a7c8` | one release | 595,057 | 107,182 | 33 | 1, about the ending (below) |
| `391a7c8` | mixed | 607,368 | 101,536 | 37 | 13, about the ending |

In the last two we cut the power by mistake after the load had ended. The restarted recorders signed their markers again while the others made their final audits, so the endings cannot be judged. Nothing else was violated.

**On one machine,** for 180 s each, by `unshare -Urm python3 -m checker local FOLDER --seconds 180 --fault-gap 5 --disk-mb 400 --fill-gap 20`:

| commit | one release | mixed |
| --- | --- | --- |
| `394d73d` | one mistake of the recorder's | 0 violations |
| `fba86de` | 0, with `--flood-gap 5` | not run |
| `d196af2` | 0 | **A sound store was called damaged** after a compaction, and the run never ended. Mended. One false alarm: a conversion that had been put off ended the cursors at a later start |
| `391a7c8` | **0**, in 227,243 requests | **3**, in 238,236: a revoked device was not told why it was refused. See [what is open](#what-is-open) |

**[The drills](../../verification/checker/README.md#drills)** had no violation:

| power losses | `af4eb1e` | `d196af2` | `391a7c8` |
| --- | --- | --- | --- |
| in a conversion, and just after one | 38, 7 | 37, 15 | 28, 5 |
| in a compaction, and just after one | 41, 4 | 33, 6 | 28, 5 |
| while verifying requests and hearing datagrams | 15 | 13 | 11 |

They can fail. With no `fsync` at all, the compaction's lost every fact that was signed meanwhile, and the requests' forgot its datagrams. The conversion's passed, in four losses. It failed, on a damaged manifest, once folders were synced and files were not.

## The simulator

By `cargo run --profile checked -p meetsync-sim -- --from FIRST --seeds COUNT`, at about 0.15 CPU-seconds a seed.

| commit | first seed | seeds | failed |
| --- | --- | --- | --- |
| `af4eb1e`, `394d73d` | 50,000,000 | 45,000 | 0 |
| `fba86de` | 51,000,000 | 150,000 | 2. **A root's revocation was held back**, if it had come inside a notice from a full subtree. Mended. The other was the simulator's mistake |
| `d196af2` | 60,000,000 | 300,000 | 2. **A device forgot its revocations**, when an old copy of its store was put back and then lost its log. Mended. The other was the simulator's mistake |
| `391a7c8` | 61,000,000 | 300,000 | **3**: see below |
| `4d48b56` | 62,000,000 | 30,000 | 0 |

### What is open

| found by | what happens |
| --- | --- |
| seed 61163054 | **A bug, mended in `4d48b56`, after these runs.** In a full subtree, the answer to a probe was dropped if the same revocation was already in the message being packed. If that copy failed, the revocation missed the meeting. The seed now passes |
| seed 61010636 | A device refused a question that it had answered before. It was not traced |
| seed 61181286 | The simulator's mistake. A compaction dropped a cut-off fact while the simulator could not read the store, so it had not seen the revocation |
| the mixed run on one machine | **A bug,** seen on the old release, in code that has not changed. A device that is wiped on a full disk stores its own chain only at its next start. Until then it does not take its own revocation from a peer that refuses it. It answers nothing meanwhile |
| the last mixed run on 10 machines | A device on the old release refused twice as `revocation_declined`. The key that it named was the sponsor of its latest witness, so the reason seems true. The judge allows only keys above the one that is asked about, and was not changed |
| the mixed run on one machine at `d196af2` | The judge's mistake. It does not expect cursors to end at the later start that finishes a conversion |

## The flood search

At `d196af2`, 258 searches made 90,600 trials in 27.6 CPU-hours, about equally for the ten objectives. Another 50 were unfinished when the 32 core-hours were up, and 8 crashed on a saved case with an idle thief, which is mended. Each was this, for a seed from 1,000 on:

    meetsync-sim floods --objective NAME --seed N --starts 2 --budget 400 --max-facts 10000 [--from TWO SAVED CASES]

A quarter had 200 trials of up to 30,000 facts instead. The four worst misses that have a number replay the same at `391a7c8`. [Three of them, and the case of bytes, are kept](../../crates/meetsync-sim/worst-floods).

| objective | worst | the worst known before | limit | |
| --- | --- | --- | --- | --- |
| `wrong-yes`, `cut-off-facts` | 0 | 0 | 0 | met |
| `own-revocation` | 4.7 round trips | 4.4 | 6 | met |
| `other-revocation` | 24.7 round trips, beside 22 thieves | 14.6 | 8 | **missed** |
| `revocation-below-thief` | 205 round trips, beside 11 thieves | 63.6 | 60 | **missed** |
| `honest-facts` | not in four meetings | the same | 2 s | **missed** |
| `slowdown-once-revoked` | 6.3 round trips | 2.7 | 0.5 | **missed** |
| `unanswered` | 411 questions | 180 | 0 | **missed** |
| `bytes-taken` | 350% in one search, and 99.96% otherwise | 99.2% | 100% | see below |

In that one case a stolen coordinator enrolls its stolen admin again, in its own scope. That gives the admin a region's allowance, which is four times a team's, and the search's judge does not count it. [The judge has since been mended](../bugs/bug-68-five-doubtful-checks.md), and gives 88%.

## Fuzzing

At `391a7c8`, `scripts/fuzz 300` gave each of the [19 targets](../../docs/testing.md#fuzz-targets) five minutes of one core, and found nothing. Nor did the same at `082ff27` and `68581b7`.
The counts are libFuzzer's last report. Those that open a store and hold a meeting try only 45 to 70 inputs a second, so for them this is a short search.

| target | inputs | edges covered |
| --- | --- | --- |
| `beacon` | 240,163 | 4,626 |
| `bundle` | 15,259,781 | 251 |
| `conversion` | 17,337 | 14,514 |
| `datagram` | 252,530 | 6,399 |
| `dialer` | 16,087 | 15,312 |
| `fact` | 6,185,535 | 7,293 |
| `handshake` | 136,626 | 9,327 |
| `kiss` | 3,850,021 | 194 |
| `knock` | 68,191 | 9,825 |
| `label` | 6,325,807 | 841 |
| `listener` | 19,516 | 16,259 |
| `message` | 21,416,476 | 736 |
| `request` | 67,387 | 9,013 |
| `second-copy` | 311,247 | 4,187 |
| `signed` | 13,715 | 16,758 |
| `snapshot` | 128,432 | 7,833 |
| `store` | 19,804 | 16,618 |
| `sums` | 2,582,203 | 233 |
| `ticket` | 792,091 | 10,456 |

**One bug was found before that, by a sweep of edits over every block of the index**, and mended in `85d392a`. An index forged under good checksums could count less than nothing in a span, and a meeting then divided that span for ever. It now counts as damage.
The fuzzer's own search had missed it. The four saved inputs for the store no longer reached their bugs: with the fixes taken out, they still passed. A part of that sweep now runs in their place.

## Platforms

`scripts/test-bluetooth` and the parts `bluez`, `direwolf`, `swift`, `android` and `ios` of `scripts/test-platforms` passed at `8b43621`.
`aarch64` and `debian` passed at `68581b7`.

## Attacks

Five independent checks attacked the finished code in turn, as thieves and as strangers. [The journal](../checks/attacks.md#the-packed-store-the-index-and-the-schedule) has each attack. Every mended fault has a test.

| round | aimed at | mended | left as limits | fixes |
| --- | --- | --- | --- | --- |
| 1 | the packed store, the index, datagrams, the schedule | 7: two ways to put a forged fact in force after a flipped bit, and a hang, among them | 3 | `369987f`, `5e1e79d`, `d25bcd3`, `0069aac` |
| 2 | those fixes, and live daemons | 7: two more such ways, and two that lost facts, among them | 2 | `5c7e807`, `8b19346`, `7194dc2`, `a62900e` |
| 3, from `4d94faa` | crossing and answers, on a sound disk | 1: a wrong yes by a wiped device, with one key that was handed over | 4 | `aec0808` |
| 4, on the library of `d196af2` | the last three fixes: `aec0808`, `fb98ff6`, `8340519` | 0 | 1 | none |
| 5, on the library of `391a7c8` | two later fixes: `6312337`, `3e15ba9` | 2: a wrong yes after a store is put back twice, and facts listed twice | 1 | `5414d45` |

The third also held 16,200 random meetings to the model, with no wrong yes, no split verdict and no revocation kept out. It ran the tests of the second's fixes to the store, but did not attack those again.
**Each of the first three rounds found a wrong yes that the one before had missed.** [The fourth](../checks/attacks.md#the-last-three-fixes) found none, and no revocation kept out, in 150,175 calls to wiped devices and over 10,000 meetings. It was narrow: one process, and a sound disk.
**[The fifth](../checks/attacks.md#the-second-copys-checkpoint-and-meetings-beside-a-compaction) found another wrong yes**, which needs the store to be put back twice. It found nothing that a thief can do to a sound disk. Its two fixes came after every other run on this page, and nobody has attacked them.

The third also matched the 38 findings against the first two designs to tests that still pass: [thirteen](../decisions/blind-spots.md#what-broke-the-first-design) are listed with the promises, and most others are in `tests/thieves/`. It did not run the old scripts, which speak earlier protocols. Three have no such test:
two rosters that shared 160 bits of a hash (all 256 are now compared), a network with few regions that fills up (a limit, in the field guide), and an unchecked call with the name of the checked one (it is renamed).

## A new user

At `4d94faa`, someone who had never seen the project followed its documents from a fresh clone, with no caches, on 16 cores of a busy machine.

- **The demo** passed in 6 min 45 s, of which the run was 12.5 s. It shared its build with `cargo install`.
- **`scripts/test` failed**, after 22 min 52 s (523 s to build, 86 CPU-minutes in all), in three of its 13 parts. With the demo, `target` reached 11 GB.
  One of 1,120 Rust tests failed, that of the store's forger. The wheel lacked `packaging/licences`, and the lab's documentation had three bad links for `cargo doc`.
  All three are mended. That test, `scripts/test-wheel` and `cargo doc` then passed, each alone. The whole was not run again.
- **The README's lines by hand, and all 205 of the field guide,** said what they should. So did the console in Chromium, for a stolen tablet and for a stolen admin.
- **A Rust app**, written from `cargo doc` alone, founded, joined, met over TCP, verified a request, revoked and was refused. It provoked every kind of `Error` but `Disk`. What it had to guess is now in [rust.md](../../docs/rust.md), whose code no test compiles.

They also found that a full disk was blamed on the caller, and that three headings in the demo's report ran together. Both are mended.

## Scenarios

The library was mended twice while these ran, so each part names its commit. Times to a revocation are in round trips. A pair such as 0.90/1.02 is the median and the slowest 1%,
which with fewer than 100 meetings is the slowest one. [docs/scenarios.md](../../docs/scenarios.md) defines the figures. Every run at full size is here, and none that failed was repeated.

### The twelve, as written

Each file was played unchanged and with its audits, once on each commit: `floods` on 8 cores, and the others on 4 (at `391a7c8`, seven of them shared those 4, two at a time). **Other work kept that machine busy** (a load of 20 to 60 on 32 cores, and one disk).
So these runs show that the promises hold, and their slowest times say little. Several of those are over their targets, which we put down to the load without tracing it.

    taskset -c CORES scripts/compare play CHECKOUT --as-written NAME

**All 36 plays reached their last event, with no violation, and every `same` held.** A cell begins with the length of the play.

| scenario | `4d94faa` | `d196af2` | `391a7c8` |
| --- | --- | --- | --- |
| `stolen-tablet` | 23 s; revocation 0.86/0.87 | 23 s; revocation 0.93/0.94 | 23 s; revocation 0.87/1.20 |
| `meetings` | 339 s; revocation 0.93/3.77; sync 1.29/4.20 | 321 s; revocation 0.93/1.32; sync 1.28/1.48 | 320 s; revocation 0.90/5.17; sync 1.27/1.96 |
| `meetings-weak` | 595 s; revocation 1.07/4.59; sync 1.27/1.66 | 587 s; revocation 1.07/1.51; sync 1.26/1.75 | 658 s; revocation 1.06/1.31; sync 1.27/1.38 |
| `week-behind` | 216 s; revocation 0.90/0.97; 2320 facts when cut | 191 s; revocation 0.88/1.03; 2365 facts when cut | 183 s; revocation 0.87/0.88; 2402 facts when cut |
| `day-behind-weak` | 221 s; 435 facts when cut | 212 s; 444 facts when cut | 217 s; 435 facts when cut |
| `returning` | 88 s; revocation 0.90/0.94; 2506 facts when cut | 86 s; revocation 0.88/0.90; 2493 facts when cut | 87 s; revocation 0.89/0.99; 2483 facts when cut |
| `returning-weak` | 66 s; revocation 1.06/1.09; 565 facts when cut | 66 s; revocation 1.06/1.11; 573 facts when cut | 67 s; revocation 1.03/1.11; 570 facts when cut |
| `floods` | 900 s; revocation 0.87/1.22; honest facts in 1143 ms | 844 s; revocation 0.88/1.11; honest facts in 1164 ms | 812 s; revocation 0.87/1.02; honest facts in 1124 ms |
| `dead-floods` | 172 s; honest facts in 367 ms | 194 s; honest facts in 369 ms | 275 s; honest facts in 404 ms |
| `buried` | 89 s; revocation 0.95/1.19; 912 facts when cut | 87 s; revocation 0.88/0.97; 920 facts when cut | 92 s; revocation 0.86/0.99; 952 facts when cut |
| `docked-device` | 53 s; honest facts in 659 ms | 63 s; honest facts in 683 ms | 49 s; honest facts in 674 ms |
| `docked-admin` | 74 s; honest facts in 524 ms | 73 s; honest facts in 493 ms | 77 s; honest facts in 520 ms |

### Three versions, in turn

The present design (`4d94faa`), the first design (`7e9863d`) and the baseline (`ecab15c`) took turns, three times each, on an idle machine of 32 cores. Each version's lab signs its own facts and judges its own nodes.

    git worktree add ../new 4d94faa && git worktree add ../first 7e9863d && git worktree add ../baseline ecab15c
    scripts/compare prepare ../new ../first ../baseline
    for run in 1 2 3; do scripts/compare play ../new ../first ../baseline --quick --twelve --limit 300; done

**These plays were shortened**, and the two old versions were not played as written this time ([six files were before](first-design.md)):

- The twelve ran side by side, on 2 to 10 cores each and one disk, and without their `same` lines.
- The gaps between meetings were divided by 2 in `meetings`, and by 2.5 in `meetings-weak`.
- The four floods of `floods` ran at once, as did the two halves of `dead-floods`. The flood of revocations had 300,000 instead of a million.
- A play was stopped after 300 s. That cut off the baseline's `meetings-weak` (at 560 of 581 events) and its two `docked` files (at 1 to 4 of 14), in every run.
  In its first run, one half of `dead-floods` ended early because a daemon did not answer. We did not find out why.

| runs 1, 2 and 3 | scenario | baseline | first design | `4d94faa` |
| --- | --- | --- | --- | --- |
| **violations** | `returning`, `returning-weak` | 20 in each | 20 in each | 0 |
| | `dead-floods` | 5, 7, 8 | 6, 6, 6 | 0 |
| | `buried`, `day-behind-weak` | 1 in each | 1 in each | 0 |
| | the other seven | 0 | 0 | 0 |
| **until a revocation is in force** | `meetings` (target: 1.2) | 2.37/2.69, 2.37/3.01, 2.37/2.74 | 1.75/1.89, 1.74/1.83, 1.74/1.98 | 0.90/1.02, 0.90/1.03, 0.90/1.03 |
| | `meetings-weak` (1.2) | 2.48/2.79, 2.49/2.83, 2.49/2.81 | 1.81/1.87, 1.81/1.88, 1.81/1.91 | 1.06/1.14, 1.06/1.11, 1.06/1.14 |
| | `week-behind` (1.2) | 2.41/2.46, 2.41/2.44, 2.38/2.41 | 1.75/1.84, 1.75/1.84, 1.74/1.79 | 0.88/0.90, 0.88/0.89, 0.88/0.89 |
| | `floods` (8) | 1.78/4.01, 1.79/4.07, 1.77/4.32 | 1.74/3.45, 1.74/3.75, 1.74/3.63 | 0.87/1.09, 0.88/1.08, 0.87/1.03 |
| | `buried` | 3.22/27.39, 4.08/27.89, 4.22/27.21 | 1.97/18.11, 2.02/18.48, 2.10/18.30 | 0.90/1.08, 1.03/1.34, 0.87/1.04 |
| | `returning` | 2.43/2.53, 2.42/2.44, 2.42/2.44 | 1.30/1.88, 1.28/1.83, 1.31/1.85 | 0.97/1.00, 0.96/1.03, 0.92/1.02 |
| | `returning-weak` | 2.59/2.61, 2.61/2.65, 2.59/2.61 | 1.40/1.91, 1.41/1.98, 1.43/1.95 | 1.07/1.10, 1.06/1.09, 1.05/1.10 |
| | `stolen-tablet` | 1.77/2.34, 1.79/2.35, 1.78/2.38 | 1.75/1.75, 1.73/1.78, 1.73/1.74 | 0.86/0.89, 0.87/0.89, 0.85/0.86 |
| **sync, in times the floor** | `meetings` (1.3/1.5) | 2.79/3.17, 2.79/3.30, 2.79/3.18 | 1.27/1.41, 1.27/1.42, 1.28/1.43 | 1.27/1.43, 1.27/1.43, 1.27/1.41 |
| | `meetings-weak` (1.3/1.5) | 2.95/3.18, 2.95/3.19, 2.95/3.18 | 1.27/1.38, 1.28/1.38, 1.28/1.39 | 1.26/1.36, 1.26/1.37, 1.26/1.38 |
| **ms for the honest facts beside a flood** | `floods` (2,000) | 1197/1719, 1200/1810, 1196/1919 | 636/951, 624/948, 632/963 | 604/840, 601/841, 604/861 |
| | `dead-floods` | 3 of 3, 4 of 6, 5 of 6 unfinished | 4 of 6 unfinished in each | 349/359, 347/377, 356/357 |
| | `docked-device` | not reached | 483, 484, 483 | 692, 708, 716 |
| | `docked-admin` | not reached | 514, 510, 506 | 519, 512, 519 |
| **facts in a cut meeting** | `week-behind` (2,150) | 1133, 1148, 1134 | 1919, 1954, 1938 | 2327, 2324, 2322 |
| | `day-behind-weak` (430) | 120, 113, 113 | 313, 306, 307 | 431, 430, 434 |
| | `returning` | 1216, 1219, 1209 | 2429, 2445, 2433 | 2467, 2460, 2449 |
| | `returning-weak` | 235, 234, 234 | 468, 468, 468 | 571, 561, 565 |
| | `buried` | 614, 592, 634 | 1610, 1610, 1610 | 914, 950, 938 |
| **a backlog on a fast link, slowest, s** | `week-behind` (9: **missed**) | 24.9, 25.5, 23.0 | 9.8, 9.1, 9.8 | 16.0, 15.5, 16.5 |
| | `returning` | 26.4, 27.6, 23.3 | 12.4, 11.4, 13.1 | 21.8, 20.7, 22.8 |
| | `day-behind-weak` | 7.1, 7.6, 8.1 | 3.1, 3.4, 2.9 | 3.2, 3.7, 3.4 |
| | `returning-weak` | 5.3, 6.6, 5.3 | 2.4, 2.9, 2.7 | 3.4, 3.7, 2.8 |
| most MB of junk taken | `docked-device` (8); `docked-admin` (64) | not counted | not counted | 4.33; 33.19, in each |
| CPU seconds, the lab's included | all | 1983, 2035, 1991 | 1554, 1530, 1691 | 1685, 1741, 1713 |
| seconds that the cores waited for their host | all | 2.0, 3.7, 24.7 | 3.4, 0.7, 8.3 | 1.2, 3.8, 3.7 |

Against the first design, a revocation takes half the time, and no scenario is broken where five were. An everyday sync is no faster. **Three things are worse:** a backlog on a fast link takes 1.7 times as long,
the honest facts after `docked-device` take 1.5 times as long, and a cut meeting of `buried` moves fewer facts. The last two were not looked into.

`391a7c8` was then played once in the same way, on another idle machine, with no violation. It differs little, but **misses the 430 facts of `day-behind-weak`, with 428**. In the table's order:

- Until a revocation is in force: 0.90/1.01, 1.06/1.14, 0.88/0.91, 0.88/1.13, 0.90/1.11, 0.89/0.90, 1.06/1.07 and 0.86/0.86. Sync: 1.27/1.40 and 1.26/1.37.
- Honest facts, in ms: 606/882, 354/383, 727 and 495. Facts in a cut meeting: 2350, 428, 2464, 578 and 956.
- A backlog, in seconds: 16.0, 21.0, 3.7 and 3.1. Junk: 4.33 and 33.19 MB.

### Every target of a meeting

`scripts/compare targets CHECKOUT --limit 300`, on an idle machine of 32 cores. No run had a violation. There was time for only two at `4d94faa`, and one at `391a7c8` on another such machine.

| figure | scenario | target | `4d94faa` | `391a7c8` | |
| --- | --- | --- | --- | --- | --- |
| until a revocation is in force | `meetings` | 1.2 | 0.90/1.01, 0.89/1.04 | 0.89/0.93 | met |
| | `meetings-weak` | 1.2 | 1.06/1.12, 1.06/1.12 | 1.06/1.11 | met |
| | `week-behind` | 1.2 | 0.88/0.91, 0.88/1.10 | 0.88/0.90 | met |
| | `revoked-by-guardians` | 2 | 0.94/1.81, 0.94/1.74 | 0.92/1.77 | met |
| | `revoked-25` | 2 | 1.92/2.46, 1.98/2.17 | 1.95/2.39 | **missed** |
| | `revoked-200` | 5 | 5.39/7.23, 5.04/6.92 | 4.98/6.49 | **missed** |
| | `subkey-in-backlog` | 10 | 6.78/17.51, 6.35/17.69 | 6.44/17.66 | **missed** |
| sync, in times the floor | `meetings` | 1.3/1.5 | 1.27/1.42, 1.27/1.39 | 1.27/1.42 | met |
| | `meetings-weak` | 1.3/1.5 | 1.26/1.36, 1.26/1.36 | 1.26/1.36 | met |
| | `uneven-traffic` | 1.35/1.6 | 1.25/1.37, 1.25/1.35 | 1.26/1.35 | met |
| | `uneven-traffic-weak` | 1.35/1.6 | 1.26/1.37, 1.25/1.37 | 1.25/1.37 | met |
| nothing to exchange, round trips | `meetings` | 2.4 | 2.17, 2.16 | 2.16 | met |
| | `meetings-weak` | 2.4 | 2.21, 2.21 | 2.21 | met |
| nothing to exchange, bytes | both | 2,500 | 2474, 2474 | 2474 | met |
| facts in a cut meeting | `week-behind` | 2,150 | 2332, 2328 | 2359 | met |
| | `day-behind-weak` | 430 | 435, 435 | 435 | met |
| a backlog on a fast link, slowest, s | `week-behind` | 9 | 13.76, 13.20 | 14.04 | **missed** |

### Negentropy, with and without packing

At `4d94faa`, three runs on the idle machine, between the plays above. Each has its own seed, and gives the median of five meetings for each size.

    cargo build --release --features meetsync-lab/rivals
    target/release/meetsync-lab bench alternatives --differences 0,1,10,30,100,300,1000 --jobs 8

| differing facts | meetsync, s | negentropy, s | negentropy with our packing, s |
| --- | --- | --- | --- |
| 0 | 0.057, 0.057, 0.059 | 0.088, 0.089, 0.10 | 0.085, 0.095, 0.083 |
| 1 recent | 0.12, 0.14, 0.14 | 0.26, 0.27, 0.24 | 0.26, 0.25, 0.23 |
| 10 recent | 0.15, 0.15, 0.16 | 0.31, 0.33, 0.31 | 0.31, 0.32, 0.31 |
| 30 recent | 0.17, 0.17, 0.18 | 0.44, 0.44, 0.45 | 0.39, 0.41, 0.40 |
| 100 recent | 0.24, 0.24, 0.25 | 0.81, 0.83, 0.81 | 0.62, 0.64, 0.66 |
| **300 recent** | 0.47, 0.48, 0.48 | 1.71, 1.71, 1.71 | 1.13, 1.14, 1.14 |
| 1,000 recent | 1.34, 1.37, 1.39 | 4.34, 4.36, 4.34 | 2.37, 2.40, 2.37 |
| 0, again | 0.057, 0.057, 0.057 | 0.083, 0.091, 0.096 | 0.086, 0.10, 0.084 |
| 1 scattered | 0.14, 0.12, 0.14 | 0.23, 0.27, 0.24 | 0.25, 0.26, 0.25 |
| 10 scattered | 0.15, 0.15, 0.16 | 0.38, 0.41, 0.39 | 0.37, 0.39, 0.38 |
| 30 scattered | 0.17, 0.17, 0.17 | 0.63, 0.69, 0.66 | 0.58, 0.63, 0.63 |
| 100 scattered | 0.24, 0.24, 0.24 | 1.42, 1.44, 1.46 | 1.23, 1.26, 1.22 |
| **300 scattered** | 0.48, 0.48, 0.48 | 3.44, 3.49, 3.46 | 2.86, 2.89, 2.88 |
| 1,000 scattered | 1.34, 1.34, 1.35 | 9.70, 9.68, 9.72 | 7.73, 7.71, 7.73 |

[One run of every size](bench/alternatives.md), at `d196af2` on 8 cores of the busy machine, agrees with these.
