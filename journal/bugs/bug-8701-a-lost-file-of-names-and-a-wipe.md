# Bug 8701: a wipe forgets removals if the file with the rosters' names is lost too

Status: fixed

**Found by** [an independent check](../checks/check-of-the-roster-names-and-accounts.md), on real daemons. It is a rest of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).

The file `acknowledged` in the second folder was deleted or emptied, and the store was wiped before the next start. The device then allowed a member whom it had seen removed. A file that is cut short or spoilt is a hole, and the gap opens. A missing or empty one passed for that of a new device.

**Fix.** The gap opens at a start that finds that file blank, if the second folder's seal shows a past and the store may have lost its own (`notice_lost_names`). So two such faults cost a period without answers about teams.

**Option.** Any blank file beside a seal could count as a hole. That needs a test for a new store too, and would open the gap on a new device whose first start was killed. It was not built.

**Left.** If the seal is lost as well, the second folder passes for a new one, although its revocations may show a past. That was read, not run.

**Test.** `test_the_file_with_the_names_is_lost` has lost its mark. Its last assertion now wants the refusal to outlast the removal's return, since nothing names what else is missing. It then wants the reason `facts_missed`, and a no after `declare-current --handed-in-again`.
