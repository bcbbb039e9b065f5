# Bug 11026: a refusal names a declined revocation that the judge cannot explain

Status: fixed.

**Found by** [repeating the short run of the history checker](../checks/repeating-the-real-run.md), where it showed in 1 of 100 fleets. A device with room was asked for a roster, took 0.7 s, and refused as `revocation_declined`. It named a stolen admin whom it knew as revoked three seconds later. No answer was wrong, but the reason was false.

**Cause.** A revocation that is in force ahead of its commit counts as unstored. A question that was refused for one waited for that commit, and asked once more. If another revocation had come ahead during the wait, the second refusal was returned, and blamed the disk. Release 0.3.0 has the same code, so no fix bred it.

The record does not show which revocations were ahead. This cause was found by reading, and the test gives the same refusal for the same question.

**Fix.** A question waits again as long as its refusal names a key whose revocation is only ahead. That ends, since only the keys that the answer rests on can cause it, each of them once.

**Test.** `a_question_waits_for_one_that_came_while_it_waited_for_another`.

**Left.** `status` and the commands that sign wait only once, so they can show that reason for a moment. Waiting until none is ahead would let a flood of revocations stall them.
