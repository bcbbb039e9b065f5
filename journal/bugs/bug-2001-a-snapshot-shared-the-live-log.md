# Bug 2001: copying over a snapshot changed the live store

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

## How it showed

A device took a snapshot on its own disk. `cp -r` later refreshed that folder with another device's snapshot. The first device lost a roster that no peer had yet, and allowed the member that it had removed. A device that was filled by `provision --same-machine` lost facts in the same way.

## Cause

A snapshot's log and index were hard links to the store's, and `cp` writes in place.

## Fix

`snapshot` and `provision` copy (`platform/copying.rs`). A snapshot opens its files under the manifest's lock and copies them after, so flushes do not wait.

A start replaces each finished segment, table or card file that has a second name by a copy, which sets free what 0.2.0 has linked. That release always closed a segment before it linked it, so the one that is appended to needs nothing.
It is left alone on purpose: a backup made by `cp -al` from before the upgrade has no seal (bug 181), and would become an old copy that nothing shows.

Only the lab still links, since it runs thousands of daemons on one disk. It leaves an empty file, `linked-by-a-lab`, in each such store. A second opinion agreed to that file if no command, API call or binding makes it, and no snapshot carries it along.

| option | why not |
| --- | --- |
| symbolic links in the lab | They dangle when it drops a snapshot, and it counts disk by links |
| go by the number of links | Nightly snapshots reach any number |

## Tests

`SharedFiles` in `nothing_lost/test_own_files.py`, which all fail on 0.2.0. The test that demanded links of `ThisMachine` now demands them of `Lab`.

## What it cost

A snapshot on the same disk, and `--same-machine`, take the store's size in room and in writes. The first start beside an old snapshot copies that much, once.

**Left:** a start that lacks the room for a copy says so and goes on. That file stays shared until a later start has room, or the snapshot is deleted.
