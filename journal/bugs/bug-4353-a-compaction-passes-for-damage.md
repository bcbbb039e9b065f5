# Bug 4353: work that a compaction overtakes says that the store is damaged

**Found by** an independent check of the store's fixes. **Open.** The fix of bug 371 made it likely.

A `compact` beside arriving rosters logs "maintenance failed … the store is damaged (it was compacted during this call)", in three of three runs. Nothing is lost, and the job is tried again after 10 s. Two other checks each saw the same words once, from an `import` and from a second compaction.

A compaction ends the old views by marking them as damaged (`Health::invalidate`), and a flush now follows every roster. To try: a kind of error of its own, which `run_job` takes for no failure. No fix was tried. It is a race, and has no marked test yet.
