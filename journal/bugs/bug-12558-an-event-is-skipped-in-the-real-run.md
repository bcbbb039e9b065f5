# Bug 12558: the list of events skipped a fact

Status: open (wrong answer). In 1 of 100 short runs of the history checker, a device's list of events left out one roster or revocation that the judge says it owed. An app that only follows events could miss that change, so let it ask the device too. The suite can fail by chance for it.

**Found by** repeating `test_the_promises_hold` at a load of about 60, on the code that ended the work on speed. The complaint was "skipped facts of these authors, beyond their bursts", for one fact on a coordinator.

**Cause.** Not traced. Either the product or the judge may be wrong, and it is not known whether release 0.3.0 has it.

**Test.** None that shows it at will.
