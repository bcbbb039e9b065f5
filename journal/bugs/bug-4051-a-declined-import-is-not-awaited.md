# Bug 4051: a removal that a full disk declined in an import was not awaited

**Found by** an independent check of the core. **Open.**

`import` failed on a full disk. Once there was room, the device allowed the member whom that roster removes. Had a peer brought it, the device would have refused as `fact_awaited`.

Only a meeting's commit notes what it has declined. The patch beside this file has `commit_or_keep` do so too, and ends the case on real daemons. But five of the simulator's runs then fail with "lacks no declined fact", as with seed 57. Probably its judge counts only what a meeting has declined. That was not traced, so the patch is not applied.

The marked test is `one_that_a_full_disk_declines_in_an_import_is_awaited`.

By an independent reading, the patch also misses a removal that is declined together with its signer's enrollment. A meeting awaits that enrollment, and the patch passes on only rosters.
