# An independent check of group commit and the bulk path

It aimed at [the fewer syncs](../decisions/syncs.md) and [the bulk path](../decisions/bulk-path.md). It found bugs [1220](../bugs/bug-1220-seen-while-only-the-log-has-it.md), [1221](../bugs/bug-1221-a-checkpoint-behind-the-tail.md), [1222](../bugs/bug-1222-provisioned-beside-a-full-disk.md) and [1223](../bugs/bug-1223-the-tail-is-copied-after-a-compaction.md).

## What was tried

| attack | result |
| --- | --- |
| ten callers, two to each fact, beside maintenance, snapshots, compactions and checks of the copy, on slow, failing and full disks. After each of about 1,000 power cuts: a start and an audit, and then one file lost, old or zeroed | bug 1220. No other fact was lost, and no audit disagreed. A shorter form is `store/many_threads.rs` |
| the same with tables zeroed, so that repairs run | no deadlock, and no revocation lost |
| 500 fresh seeds of the simulator, in which small caps leave tables with no stored filter | none failed |
| real daemons with 3 million facts: four bring the same 100,000 to one at once | no duplicate, and a peak of 45 MiB, against 35 for one |
| the same on slow flash, killed 25 times | all that it had listed stayed, and its audit equals the giver's |
| a part with one forged signature, after the true part was checked ahead, and again once that was held | refused both times |
| parts of 2 MiB posted to `/v1/facts-ahead` | nothing is stored. In series the peak is 55 MiB. **Sixteen at once take 296 MiB,** and five seconds later 16 |

Nothing bounds the local API's requests that run at once, `POST /v1/facts` included. Only the device's own apps can make them, so that was left.

The cuts keep only what was synced, and so tear no write. `store/power_cuts.rs` and the simulator do that, with one caller. The seals were only read.

## A wrong guess

Seed 150 with `--at-home` forgot a revocation at commit `86cb6cb4`, and the commits that pass the home by were suspected. It was [bug 1210](../bugs/bug-1210-a-start-checks-a-sample.md): a bit flips at byte 138 of the copy's 6,222, the start's sample misses it, and the store is wiped.
At that commit, with the whole check following at once, the trace differs only by five jobs of maintenance, and the seed passes.

## A test that was wrong

The first form of `nothing_that_was_told_is_lost_to_a_power_cut_and_one_file` wanted the device confirmed after every cut, and failed once. In over 400 runs with a failing disk, a few had a snapshot or a compaction fail to write both the new manifest and the old.
The running device then halts, repairs its store and may have to catch up, with or without a power cut. The test now excuses only the cuts from then on, and only for that cause. Its faults, its load and its checks for losses are the same. Nobody else has checked that change.

## Does anything simpler do?

- **`/v1/facts-ahead`** stays. It is keyed by a hash of the whole part, and nothing depends on it.
- **Temporary filters** stay. They need no file, and a merge keeps every entry, so a probe's runs stay true.
- **`stored_filter_bytes` and `copied_per_commit`** were constants, and are in `Caps` with the same values, so that the simulator gets beyond them.
