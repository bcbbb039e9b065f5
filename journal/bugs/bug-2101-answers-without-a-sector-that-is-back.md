# Bug 2101: a device answered without a sector that could be read again

**Found by** [an independent check of the home](../home-check.md). **Partly fixed.**

## How it showed

The log's reads failed for four minutes, and its sectors were [set aside](bug-90-a-bad-sector.md). The reads then worked again, and the device caught up. It answered without the facts that no peer had, until its next scrub or start.

## Fix

While any sector is aside, each answer first tries to read it. If it is back, the answer is refused, and a repair takes its facts back. The test is `no_answer_lacks_the_facts_of_one_that_is_back`.

## What it cost

Failed reads before answers, on such a device only. After a try that took some time, answers skip it for ten times as long, so a slow sector that comes back can be missed for that long.

## What is left

While the sector stays unreadable, a device that has caught up answers without it, as after any other loss. Refusing until a person gives the sector up was not built: one dead sector would stop a phone for good, which `one_under_an_invalid_pending_fact_stops_answers_only_until_the_repair` forbids.
The marked test is `no_answer_lacks_the_facts_of_one_that_is_still_aside`.
