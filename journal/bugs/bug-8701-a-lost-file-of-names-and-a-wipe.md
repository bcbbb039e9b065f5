# Bug 8701: a wipe forgets removals if the file with the rosters' names is lost too

Status: fixed

**Found by** [an independent check](../checks/check-of-the-roster-names-and-accounts.md), on real daemons. It is a rest of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).

The file `acknowledged` in the second folder was deleted or emptied, and the store was wiped before the next start. The device then allowed a member whom it had seen removed. A file that is cut short or spoilt is a hole, and the gap opens. A missing or empty one passed for that of a new device.

**The first fix** opened the gap at a start that found that file blank, if the second folder's seal showed a past. It left three wrong yeses, each shown on real daemons: the seal is lost too, the second folder moves, or the file is zeroed. In the last the file was a hole, but it counted as checked against the new store, so the hole was mended from an index that lacked the removal.

**Fix.** Each of those came from taking the store that happens to be there for the one that was last checked. A file with no readable head now says that it has a hole, and that **no** store was checked (`UNKNOWN_STORE`). So does a blank one in a folder with a seal or any file of this network. That state is what gets written, so a kill does not lose it.
A store that needs no confirming once the seals are checked takes the file over, and nothing is refused. A copy does need confirming. Any other store opens the gap as it catches up, by the rule for every hole. The flag in memory and the second rule for opening the gap are deleted.

**Option.** Every blank file could count as lost. That needs no look at the folder, but costs each new device a sync and a fold, and opens the gap when both folders are lost. It was not built.

**What it costs.** A period without answers about teams, if the file is lost and the store is not confirmed or not its own. That includes a store of release 0.1.0 that is wiped before its upgrade, since that release has no such file.

**Left.** A second folder with nothing of this network in it passes for a new one. With a lost store too, that is limit C.

**Tests.** The last three in `test_names_of_rosters.py` failed before the second fix. `test_the_file_with_the_names_is_lost` has lost its mark. Its last assertion now wants the refusal to outlast the removal's return, since nothing names what else is missing. It then wants the reason `facts_missed`, and a no after `declare-current --handed-in-again`.
