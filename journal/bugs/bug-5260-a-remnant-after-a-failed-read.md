# Bug 5260: the judge took a remnant for a lost fact

Status: fixed

**Found by** the simulator, `--seed 7101809`. **The judge was wrong.** Nothing was lost.

The log's first segment was deleted. After the repair, an acknowledged subkey's enrollment from the second segment was not listed.

**Cause.** Its packed record rested on a card in the lost segment, so it was a remnant. A read failed during the repair, and the search for remnants was left to maintenance. That took the fact back five jobs later. Meanwhile the device had not caught up, and so answered nothing. The judge demanded the fact at once.

**Fix.** If a read has failed, records that have lost their cards are due once maintenance has nothing left to do, or the device says that it has caught up. The product is unchanged.

**Test.** `sound_fleets_that_the_judges_once_blamed` has the seed.
