# The fixes of the second copy, checked

An independent check tried to break the fixes of bugs 1522, 1720, 2152, 2260 to 2262, 3050 to 3057 and 3250, on real programs and mixed with release 0.2.0. It found bugs 3300 to 3305.

## What held

- About 1,900 random steps of moves, kills and failed calls within them, restores, lost pointers, unmounted cards and starts of 0.2.0. No revocation was forgotten, and with all mounted no start was refused.
- Starts on full disks, in a renamed container, on a new machine, and with a card at a new path or behind a link.
- A revocation that no disk took, by a meeting or an import, followed by a kill, a stop or a start on frozen disks.
- 24 revocations during dips into the reserve, with kills, and then a wipe.

A card that is unmounted under the daemon gets a new copy under its mount point. If the card comes back and the store is restored before the next start, a revocation of that time is forgotten. Without that copy it would be too, so this is limit C.

## The new tests

With the syncs of `facts-`, `manifest`, `head`, `home-` or `moving` dropped, `test_power_cuts.py` fails, as it should. Its tests of a move passed without those of the pointer and the bar, so it now has a test for them. They also pass without the syncs in `store.revocations-returning`. `DiskWasFull.test_snapshot` fails on the program from before its fix.

## Changed tests

| test | verdict |
| --- | --- |
| `test_the_cure_for_an_unreadable_former_file...`, `a_move_waits_for_a_former_folder...` | As strict. They follow the refusal, which now names two files |
| `test_an_earlier_place_a_lost_store_and_a_former_folder_that_is_not_mounted` | The old one was wrong: it wanted a no from a device that cannot reach the revocation. The new one still fails if that device starts |
| `DiskWasFull.test_join` | Stricter. It has taken in `test_join_asks_nothing` |
