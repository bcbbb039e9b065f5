# Bug 2101: a device answered without a sector that could be read again

Status: fixed

**Found by** [an independent check of the home](../checks/home-check.md). **Fixed.**

## How it showed

The log's reads failed for four minutes, and its sectors were [set aside](bug-90-a-bad-sector.md). The reads then worked again, and the device caught up. It answered without the facts that no peer had, until its next scrub or start.

## Fix

While any sector is aside, each answer first tries to read it. If it is back, the answer is refused, and a repair takes its facts back. The test is `no_answer_lacks_the_facts_of_one_that_is_back`.

## What it cost

Failed reads before answers, on such a device only. After a try that took some time, answers skip it for ten times as long, so a slow sector that comes back can be missed for that long.

## While it stays unreadable

A device that had caught up answered from an older roster. It now [awaits the rosters that lay there](bug-371-an-answer-before-the-remnants.md#a-lost-roster-is-awaited), with no end in time while a sector is aside. Only their teams are refused, so a dead sector does not stop the phone. A roster that no index names is the rest of bug 371.

`no_answer_lacks_the_facts_of_one_that_is_still_aside` is unmarked, and `however_long_it_stays_aside_until_a_later_roster_comes` is new. A key whose only enrollment lay there is still denied, as on every other device.
