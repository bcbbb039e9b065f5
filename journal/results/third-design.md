# The third design, measured

## Against the first design

The first design is `7e9863d`, and the third is `cab8b5d`. Later commits changed how revocations are found beside a flood, and were not compared in this way.
The two ran in turn, three times each, on an idle machine of 32 cores, with 3 million facts in each store.
Scenarios run side by side and share one disk, with shorter gaps between meetings and no audits. Each version's lab signs its own facts and judges its own nodes.

    git worktree add ../old 7e9863d && git worktree add ../new cab8b5d
    scripts/compare prepare ../old ../new
    for run in 1 2 3; do scripts/compare targets ../old ../new --limit 330; done

Cells give runs 1, 2 and 3. A target is met if all three runs of the third design meet it. [docs/scenarios.md](../../docs/scenarios.md) defines the figures.
With fewer than 100 meetings, the slowest 1% is the slowest one.

| figure | scenario | first design | third design | target | |
| --- | --- | --- | --- | --- | --- |
| round trips until a revocation is in force, median/slowest 1% | `meetings` | 1.75/1.81, 1.74/1.78, 1.74/1.79 | 0.89/0.95, 0.89/0.96, 0.90/0.96 | slowest 1.2 | met |
| | `meetings-weak` | 1.81/1.88, 1.80/1.87, 1.81/1.87 | 1.06/1.11, 1.06/1.10, 1.06/1.12 | slowest 1.2 | met |
| | `week-behind` | 1.77/1.82, 1.74/1.77, 1.75/1.82 | 0.89/0.91, 0.88/0.90, 0.88/0.90 | slowest 1.2 | met |
| | `revoked-25` | 2.34/3.44, 2.33/3.39, 2.34/3.40 | 2.00/2.31, 1.89/2.26, 1.93/2.49 | slowest 2.0 | **missed** |
| | `revoked-200` | 6.17/6.94, 6.12/6.83, 6.12/6.82 | 4.81/6.70, 4.88/6.95, 5.29/6.84 | slowest 5 | **missed** |
| | `revoked-by-guardians` | 1.75/2.28, 1.74/2.27, 1.74/2.27 | 1.01/1.77, 0.96/1.77, 0.94/1.74 | slowest 2.0 | met |
| | `subkey-in-backlog` | 89.64/104.83, 89.48/104.47, 89.38/104.67 | 6.79/18.04, 6.96/17.56, 6.68/17.77 | slowest 10 | **missed** |
| sync in times the floor, median/slowest 1% | `meetings` | 1.28/1.42, 1.27/1.41, 1.27/1.40 | 1.27/1.43, 1.26/1.38, 1.27/1.38 | 1.3/1.5 | met |
| | `meetings-weak` | 1.28/1.38, 1.27/1.38, 1.27/1.38 | 1.26/1.37, 1.26/1.39, 1.26/1.38 | 1.3/1.5 | met |
| | `uneven-traffic` | 1.33/1.45, 1.33/1.44, 1.33/1.44 | 1.25/1.37, 1.25/1.39, 1.25/1.36 | 1.35/1.6 | met |
| | `uneven-traffic-weak` | 1.32/1.41, 1.32/1.41, 1.32/1.41 | 1.26/1.38, 1.25/1.38, 1.25/1.37 | 1.35/1.6 | met |
| nothing to exchange, round trips | `meetings` | 2.25, 2.23, 2.23 | 2.17, 2.16, 2.17 | 2.4 | met |
| | `meetings-weak` | 2.35, 2.34, 2.34 | 2.21, 2.21, 2.21 | 2.4 | met |
| nothing to exchange, bytes | `meetings` | 1,528, 1,528, 1,528 | 2,474, 2,474, 2,474 | 2,500 | met |
| | `meetings-weak` | 1,526, 1,526, 1,526 | 2,474, 2,474, 2,474 | 2,500 | met |
| facts in a cut meeting, median | `week-behind` | 1,919, 1,958, 1,939 | 2,370, 2,331, 2,372 | at least 2,150 | met |
| | `day-behind-weak` | 307, 309, 313 | 435, 434, 432 | at least 430 | met |
| a backlog on a fast link, slowest of three meetings, seconds | `week-behind` | 9.46, 7.11, 7.44 | 11.67, 10.42, 10.45 | 9 | **missed** |
| violations | all | 1, 1, 1, in `day-behind-weak` | 0, 0, 0 | 0 | met |
| CPU seconds of the whole run, the lab's included | all | 506, 404, 417 | 647, 580, 646 | | |
| seconds that the cores waited for their host | all | 0.5, 0.3, 2.5 | 0.5, 0.3, 7.4 | | |

**Four targets are missed, in every run.** `revoked-25` and `subkey-in-backlog` are faster than in the first design. The slowest meeting of `revoked-200` is no faster,
and the backlog on a fast link is slower. The third design also takes more bytes when there is nothing to exchange, and the whole run about half as much CPU again.

## The twelve scenarios, as written

At `bec78ec`, three times running, on an idle machine of 32 cores. Each file was played unchanged, at the default speed and with its audits.
Six played at a time, each on its own cores, and all shared one disk.

    taskset -c CORES target/release/meetsync-lab run scenarios/NAME.jsonl --out DIR

**All 36 plays reached their last event, and none had a violation.** 35 exited with 0. Our limit of 765 s stopped the lab in the third play of `floods`,
after it had written its report, which it does only when every event is over. We did not play it again.

| scenario | cores | seconds | exit code | violations | round trips to revocation, median/slowest 1% | other figures |
| --- | --- | --- | --- | --- | --- | --- |
| `stolen-tablet` | 4 | 23, 24, 23 | 0, 0, 0 | 0, 0, 0 | 0.86/0.88, 0.86/0.87, 0.85/0.87 | |
| `meetings` | 4 | 326, 332, 330 | 0, 0, 0 | 0, 0, 0 | 0.91/1.09, 0.91/1.18, 0.91/1.17 | sync in times the floor: 1.27/1.48, 1.27/1.47, 1.27/1.46 |
| `meetings-weak` | 4 | 592, 601, 588 | 0, 0, 0 | 0, 0, 0 | 1.06/1.14, 1.06/1.15, 1.06/1.18 | sync in times the floor: 1.26/1.37, 1.26/1.36, 1.26/1.38 |
| `week-behind` | 4 | 176, 188, 179 | 0, 0, 0 | 0, 0, 0 | 0.88/2.16, 0.87/2.21, 0.88/2.25 | facts in a cut meeting: 2,345, 2,327, 2,351 |
| `day-behind-weak` | 4 | 226, 221, 222 | 0, 0, 0 | 0, 0, 0 | | facts in a cut meeting: 435, 437, 436 |
| `returning` | 3 | 87, 90, 89 | 0, 0, 0 | 0, 0, 0 | 0.90/2.50, 0.95/3.11, 0.88/2.75 | facts in a cut meeting: 2,464, 2,474, 2,481 |
| `returning-weak` | 3 | 67, 67, 66 | 0, 0, 0 | 0, 0, 0 | 1.06/3.25, 1.07/2.11, 1.05/2.01 | facts in a cut meeting: 568, 571, 566 |
| `floods` | 14 | 737, 741, 766 | 0, 0, **stopped** | 0, 0, 0 | 0.87/1.19, 0.87/0.99, 0.87/1.07 | slowest ms for the honest facts: 1,115, 1,126, 1,124 |
| `dead-floods` | 4 | 179, 187, 179 | 0, 0, 0 | 0, 0, 0 | | slowest ms for the honest facts: 367, 365, 370 |
| `buried` | 3 | 123, 126, 122 | 0, 0, 0 | 0, 0, 0 | 0.87/0.95, 0.86/1.01, 0.87/1.10 | most MB of junk taken: 0.1, 0.1, 0.1 |
| `docked-device` | 3 | 77, 80, 79 | 0, 0, 0 | 0, 0, 0 | | most MB of junk taken: 4.3, 4.3, 4.3 |
| `docked-admin` | 3 | 95, 105, 97 | 0, 0, 0 | 0, 0, 0 | | most MB of junk taken: 33.2, 33.2, 33.2 |

The round trips of `week-behind` and the two `returning` files are over all their links, including a fast one whose round trip is 2 ms. So they cannot be compared with the table above,
which counts only the scenario's own link. The cores waited for their host 9.9, 6.6 and 37.7 s in all.

## Memory after 64 hostile peers

At the same commit, in the same three runs, on three cores of its own. Each figure is the worse of the victim on one core and on three. **Both targets are met.**

    target/release/meetsync-lab bench budget --facts 3000000 --only liars --lies LIE

| they send | peak MiB (target 64) | idle MiB afterwards (target 16) | slowest of 20 honest meetings, ms |
| --- | --- | --- | --- |
| `rosters` | 40.1, 43.2, 40.8 | 6.3, 6.7, 6.3 | 267, 217, 315 |
| `signatures` | 46.7, 46.5, 45.6 | 8.4, 8.4, 9.1 | 282, 308, 260 |
| `empty-parts` | 18.3, 16.8, 17.5 | 13.5, 13.3, 13.6 | 1,167, 1,061, 1,109 |
| `deep-spans` | 42.5, 41.8, 40.3 | 9.3, 9.2, 9.2 | 234, 235, 215 |
| `wants` | 29.0, 31.3, 31.7 | 8.0, 8.5, 8.7 | 159, 194, 174 |
| `agreements` | 42.4, 43.8, 43.4 | 10.3, 10.5, 11.5 | 158, 169, 179 |

## Against the second design

**Measured at `ed582e1`**, an earlier state of the third design, against `eb24927`. The meeting has changed since. The figures of the four floods are taken together.

| | second design, `eb24927` | third design, `ed582e1` |
| --- | --- | --- |
| `meetings`: round trips to revocation, median | 1.91, 1.94, 1.92 | 0.89, 0.87, 0.87 |
| slowest 1% | 2.68, 4.96, 2.12 | 1.91, 1.80, 1.82 |
| sync in times the floor, median | 1.38, 1.41, 1.38 | 1.34, 1.33, 1.32 |
| slowest 1% | 1.95, 1.95, 1.95 | 1.96, 1.84, 1.83 |
| nothing to exchange: round trips | 2.81, 2.81, 2.81 | 2.16, 2.19, 2.16 |
| bytes | 1,613 | 2,334 |
| `meetings-weak`: round trips to revocation, median | 2.02, 2.05, 2.03 | 1.03, 1.03, 1.02 |
| slowest 1% | 2.16, 2.21, 2.20 | 1.82, 1.81, 1.82 |
| sync in times the floor, median | 1.36, 1.36, 1.36 | 1.31, 1.31, 1.31 |
| slowest 1% | 1.55, 1.55, 1.55 | 1.52, 1.53, 1.51 |
| `week-behind`: facts in a cut meeting | 1,849, 1,843, 1,827 | 2,071, 2,114, 2,102 |
| round trips to revocation, slowest | 2.03, 1.95, 2.14 | 1.01, 0.88, 0.92 |
| its three meetings on a fast link, seconds | 31.2 30.5 13.3; 36.0 34.6 13.7; 32.3 30.7 13.6 | 15.8 16.4 9.7; 14.7 13.8 9.2; 14.1 13.2 8.6 |
| `floods`: round trips to revocation, slowest | 6.19, 5.62, 6.31 | 1.02, 1.10, 1.00 |
| ms for 300 honest facts, slowest | unfinished in 5, 5 and 5 of 52 meetings | 833, 829, 798 |
| violations, all in `floods` | 5, 5, 5 | 0, 0, 0 |
| CPU seconds of the whole run, the lab's included | 1,127, 1,225, 1,166 | 1,085, 1,024, 977 |
| seconds that the cores waited for their host, in all | 8.8, 93.8, 6.7 | 48.9, 2.6, 0.7 |

The waits for the host probably add to the slowest 1% of the second design's run 2, and of the third's run 1.
