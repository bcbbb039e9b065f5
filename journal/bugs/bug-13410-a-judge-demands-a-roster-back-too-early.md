# Bug 13410: a judge demands an undecodable roster back too early

Status: traced: a mistake of the simulator, not mended

**Found by** seed 133000650 in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `Durable: admin-a: it acknowledged Some(Roster(..)) and does not hold it`. The judge of the contract passes the seed.

**Cause,** shown by prints. There were two faults. A file of the log was truncated, which destroyed the enrollment that the roster's packed record rests on. Then the manifest could not be read at a start, and the device repaired its store. Right after the repair the roster was an undecodable record, and the device refused all answers as `not_caught_up`. After one corruption the judge demands such a record at once. It waits if a read has failed, but only in the same call, and here that was an earlier one.

**Nothing was lost.** With the judge made to wait, maintenance took the roster back from the device's own log before any meeting, and the seed passed.

**A likely fix.** `account_for_losses` should count a failed read since the store was last readable.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `551d4e9c`.
