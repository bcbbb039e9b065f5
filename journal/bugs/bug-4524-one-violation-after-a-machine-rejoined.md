# Bug 4524: the lab saw one violation on a machine that had rejoined

**Found by** CI at `9ac52794`, on a busy machine. **Open,** and not traced.

`a_machine_that_dies_rejoins_and_one_that_stays_dead_stops_nobody` failed once: the machine that was killed and started again "saw 1 violations". `fleet play` prints only the count, and the test deletes its folder, so nobody knows which. It may be a lost fact, a wrong answer, a failed request or the lab's own mistake.

The same steps with the same programs then passed 60 of 60 times, at loads of up to ten times the cores. So there is no marked test. The next step is to have `fleet play` print each violation.
