# Bug 284: a device that its thief confirmed under the earlier release stayed confirmed

**Found by:** an independent tester of the operator's tools.

## How it showed

Under `d65c0dc` a tablet heard that its admin is revoked, lost both folders, and was confirmed by that admin's thief ([bug 17](bug-17-coming-back.md)). After the upgrade it went on saying yes for that key.

## Cause

The earlier release kept no note of who had confirmed a store. This one takes a confirmed device's own chain on that chain's word.

## Fix

Such a store shows three signs together: it is of an earlier format, it is confirmed although it was not made with its key, and its log begins with its own chain, which a start puts into an empty store.
It is now treated like one that has caught up from a snapshot of its own admin. It refuses about the admins above it until another witness has spoken, and tells its peers whose word it has. An empty file, `confirmed-again`, is made before the conversion and removed once that is noted, so no kill comes between.

A first attempt took a missing seal for the sign of an earlier release. The history checker showed that it made stores of this release refuse too.

## Test

`processes/test_upgrading.py`, on folders that `d65c0dc` wrote: `test_by_its_thief` failed before.
With a real `d65c0dc`, a device that was confirmed by the thief's meeting or bundle, also one that was then compacted, said yes before the fix, and refuses after it, also after a restart. A plain upgrade cost no answer.
An independent check, with a real `d65c0dc`, got no yes after a wipe of the store, a lost seal, a compaction, the thief's snapshot or bundle, or a first meeting with its puppet. Nor did the device confirm another, by a meeting or a snapshot.

**A judge that follows the rule.** The history checker's stores come from an empty snapshot, and so look wiped. With `--old-program`, it now allows an upgraded device the wait for a second word on its own chain, as it does a provisioned one. By reading, that is wider than the rule, since it also covers a store that was provisioned from a full snapshot. `test_control_a_first_store_and_a_provisioned_one_…` guards that case.

## What it cost

A device that was ever wiped or repaired under an earlier release needs one meeting outside its admin's branch after the upgrade, or `declare-current`, even if an honest witness had confirmed it. So does one whose snapshot was empty, or happened to begin with its own chain.

## What is still open

**A wiped device that took its thief's snapshot under the earlier release.** `test_by_its_thiefs_snapshot` is expected to fail. Its folder has the bytes of a new tablet that its honest admin provisioned, since that release noted neither the signer nor that the key was fresh. A rule that refuses in one refuses in the other: on every provisioned device of a fleet that upgrades, and with one coordinator until each has met a root or is declared current. That is the trade of [bug 181](bug-181-a-backup-from-before-the-upgrade.md).

The log begins otherwise, so that the signs are missed too, if the device has changed its key since the wipe, or was wiped again with a second copy that by then held other revocations. Neither has a test.
