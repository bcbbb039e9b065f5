# Bug 1470: a start grows with the store

Status: open (cost). After each start, a device reads its whole second copy of the revocations in the background. That takes longer as revocations accumulate, and an app that is killed often repeats it each time.

**Open.** No answer is wrong, and nothing is lost.

A start was to cost the same at 10 and at 30 million facts, within 30%. [The first run at those sizes](../decisions/cost-of-a-meeting.md#ten-and-thirty-million-facts) shows that it does not.

| million facts | 3 | 10 | 30 |
| --- | --- | --- | --- |
| MiB from a cold disk, until the first meeting has ended | 19 | 28 | 45 |
| until the device is idle | 92 | 254 | 689 |

Nearly all of the second row is the check of the second copy, which has 21 bytes a fact. It is in the background, but an app that is killed often pays it at each start.
Checking only a part [lost a revocation](bug-1210-a-start-checks-a-sample.md), so it stays. [A parity](../rejected/parity.md) would make the skipped part safe against one damaged place, but not against two. The first row was not profiled. Its likely cause is that more tables are too large for a filter, and share fewer branches.

The marked test, `a_start_reads_no_more_of_a_larger_second_copy`, shows the second row. The first needs those sizes.
