# Bug 171: a snapshot made its signer's root the device's own

Status: fixed

**Found by:** an independent check of the fix of [bug 99](bug-99-a-doubted-root-becomes-its-own.md), with real processes.

## How it showed

The thief of another root enrolled a tablet under an old consent. The tablet got a new disk, took that root's snapshot, met it, and said yes for it.

## Cause

A snapshot clears the device's own root, and that was the root of the first chain in the store, which the signer chooses.

## Fix

It is the root that the device was opened with, as for a meeting. Until the wait ends, `Device::credentials` gives no chain under the signer's root.

## Test

`processes/witnesses/test_one_word.py`: `AnotherRoot.test_by_its_snapshot`, which failed without the fix.

## Tests that were replaced

An independent check read both. The first now demands a refusal as well as the yes. The second excuses only a root that signed the snapshot and is not the one that the device was opened with. The fix itself was only read, and its test run.

| test | why | now |
| --- | --- | --- |
| `other_root.rs`: `and_so_does_a_snapshot_by_the_new_root` | It did what the victim does, and demanded the yes | It demands the refusal, and the yes and the new credentials after `declare_current` |
| the simulator's `may_lack_independent_witness` | Any root of its live chains was exempt | Not one that signed its snapshot, unless it is opened with that root |

## What it cost

A device that is wiped during a handover to another root, and takes a snapshot from there, needs a witness under a third root or `declare-current`.
