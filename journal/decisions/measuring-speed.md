# Measuring speed, on a phone's flash and across releases

## The problem

Every benchmark ran on a server's disk, where a sync takes a fraction of a millisecond. A trial with syncs of 10 ms doubled the time to a revocation, since six stood in a row.
The figures for the disk and for a cold start looked only at `store/`, and so left out the second copy: 292 bytes a fact for 314, and 46 MiB for over 100.
A crowd, a busy device and the jobs on a whole store had no benchmark.

## The flash

| option | why, or why not |
| --- | --- |
| a setting in the product | 0.1.0 has none, and it would ship |
| a slow block device, or FUSE | needs root or a mount |
| **a preloaded library**, compiled when it is asked for | works on any release; needs glibc and `cc` |

The model decides which designs win. If each sync just sleeps, as in the trial, a merge never delays a commit, and 200 threads sync for the price of one. If all queue, two syncs at once cost as much as two in a row,
although ext4 and f2fs let them share a flush. So there is one flush at a time, which all that wait share. Taken strictly, the first of two threads would always start a flush alone, so a sync may still join in the first tenth.
That tenth is a guess. Nothing was measured on a phone.

With flushes of 10 ms, two syncs in a row took 20.7 ms, and three threads released by a barrier 10.2. Three threads that were *started* for the purpose took 21 to 24 ms on a busy machine, presumably because one missed the first millisecond.

`revoked-by-guardians` with 100,000 facts has a median of 0.97 round trips on a server's disk, and 1.78 with `--fsync-ms 10`.

## One script for two releases

0.1.0 cannot open today's stores, and the lab makes stores with the library that it is linked to.

- `scripts/costs` copied new benchmarks into the old lab and patched it. It had to take them from a fixed commit, so it needed git and could gain no row. It is deleted.
- Today's lab could drive the old program, but its typed client would break with any field that the API gains.
- **`scripts/speed`** lets each checkout's lab play scenarios and lay out devices, and measures the rest by the command, the local API and `/proc`. The price is that a week, a meeting and a start are timed both here and, with other figures, in `bench`.

We first meant to write the crowd and the backlog as scenarios. But `run` gives a device one event at a time, and `fleet` gives each meeting a head start of a second, so neither can make calls come together. `meetsync-lab link` lends the lab's links to the script instead.

`compact` is timed twice, since stopping when nothing is cut off would meet the target with the work no faster. Likewise a start's CPU and reads count until the device is idle, so that work which is only put off for a moment still shows.

To call during a merge, we first asked `status` whether the device was maintaining. That gave 1 call in 35 tries, probably because in 0.1.0 the status takes longer than a flush. Watching the folder for a new table, after larger pieces, gave 14 in 14.

## What 0.1.0 gave

One run each, with all devices on 4 cores of a busy machine. So they show that the rows work, and are no baseline. In round trips, median and slowest 1%:

| `meetings` on flash | after a start | during a merge | during a backlog | 200 carriers |
| --- | --- | --- | --- | --- |
| 2.23; 3.20 | 1.86; 2.79 | 3.09; 4.35 | 1.17; 2.88 | 26.5; 4 of 200 missed |
