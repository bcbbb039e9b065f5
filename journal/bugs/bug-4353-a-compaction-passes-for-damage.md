# Bug 4353: work that a compaction overtook said that the store was damaged

Status: fixed

**Found by** an independent check of the store's fixes. **Fixed.** The fix of bug 371 made it likely.

A `compact` beside arriving rosters logged "maintenance failed … the store is damaged (it was compacted during this call)", in three of three runs. Nothing was lost. Two other checks each saw the same words once, from an `import` and from a second compaction.

A compaction ended the old views by marking them as damaged, and a flush now follows every roster.

## Fix

Such a view now fails as `Rewritten`, and only a meeting passes that on.

| what is overtaken | what it does |
| --- | --- |
| a flush or a merge | drops its table |
| the second copy's job, the review of what is awaited | leaves it to the next round |
| a second compaction, the start of a bundle | begins again |
| a change of the manifest, such as catching up | counts as made before the compaction, unless a repair has come too |
| an import's checkpoint | gives none |

By reading, a merge that was chosen just before a compaction, and began just after it, took the new view for its old tables. It now looks whether those are still in use.

Tests: the last three in `library/store/compaction.rs`, which were seen to fail. It costs nothing.

An independent check had a real daemon sign beside four compactions of a small store. No call failed, and the audit was sound.
