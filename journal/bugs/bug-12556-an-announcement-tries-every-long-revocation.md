# Bug 12556: an announcement tries every revocation that is too long for it

Status: fixed.

**Found by** the simulator's check of work, in the seed of `a_span_that_the_follower_can_neither_sketch_nor_divide_is_divided_by_the_leader`, once another change had sent that run a new way. A device made 1,364 reads for each opening, before its caller had proved anything. By reading, release 0.3.0 does the same.

**Cause.** While an announcement had a little room left, it looked up and packed each further recent revocation, only to find that it did not fit. There can be over 256 of those.

**Fix.** It gives up after 16 that did not fit.

**Test.** That seed, unchanged.

**Cost.** A short revocation that ranks behind 16 long ones is no longer announced, and crosses with the first reply. The subtrees take turns in that rank. This bound had no second opinion.
