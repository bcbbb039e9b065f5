# Bug 2300: the Bumble example dials nobody during a long meeting

Status: fixed

**Found by** reading, and then a test. **Fixed.**

`Radio.dial` held a lock for the whole call, so a second neighbour waited for the first one's backlog, and the schedule could not know. A call now gives up its turn after 15 s.

Holding the lock only while connecting was tried first (`bug-2300-dialing-side-by-side.patch`). The existing tests then hung in Bumble's virtual controller, probably because two addresses of one neighbour were dialed at once.

Test: `test_another_neighbour_is_dialed_meanwhile`.
