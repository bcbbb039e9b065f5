# Bug 4503: one of two facts with the same short id never crossed

Status: fixed

**Found by** the simulator, `--seed 4200006242`. **Fixed.** No recent fix bred it.

A meeting ended with "some facts could not be reconciled", and a root's enrollment had not crossed.

**Cause.** Two enrollments share the first 8 bytes of their ids, so one name asks for both. The sender's queue had one place. It prefers the fact that it has not sent yet, but it remembered only four, so it sent the same one each time. The caps on probes played no part. With the usual caps it takes a queue of 8,192 with exactly one place left at each request.

**Fix.** The first name of a request gets all its facts, even beyond the queue's cap.

**Tests.** `the_last_place_in_the_queue_takes_both_items_of_one_name`, and the seed in `a_meeting_brings_what_lies_outside_the_subtrees_that_it_leaves_out`.

**Cost.** The queue can exceed its cap by the facts that collide with one other in 64 bits.

**An independent check** read the change, and found no fault. It ran no collision.
