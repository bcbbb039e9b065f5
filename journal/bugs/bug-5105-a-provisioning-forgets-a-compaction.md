# Bug 5105: a provisioned store forgot that it had been compacted

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A root compacted a fallen admin's removal away, and was provisioned from its own snapshot. A rescue then listed the dropped tablet without `--team`, and `list devices` had no `gap`. So bug 2014 was back.

`provision` makes a new store, and took the mark of a compaction or a repair from neither the snapshot nor the old store. It now takes it from both. The mark is the manifest's `rebuilt_at`, so no format changes.

The two tests, one for each source, are in `Removals` of `test_lacking_facts.py`. They were seen to fail.

**Cost.** One more write of the manifest. A device that is provisioned from such a snapshot needs `--team` where its source does.

An independent check reran the first case on real programs. It fails before the fix, and passes with it.
