# Bug 11806: the iroh example holds back the records of a device whose clock is ahead

Status: open (stall). **The iroh example, with a clock that is over ten minutes ahead.** That device's records do not reach a peer until the peer's clock is within ten minutes of their dates, and nothing says so. Set the clocks.

**Found by** an independent check of the clients, with a writer whose clock was 15 minutes ahead. With 5 minutes the record crossed.

**Cause.** iroh-docs refuses entries that are dated further ahead than its constant `MAX_TIMESTAMP_FUTURE_SHIFT`. Meetsync's own facts and answers are not affected.

**Not fixed.** The example would have to date its records by another clock than the one that iroh-docs reads. Its README now states the limit.

**Test.** `test_a_record_crosses_from_a_clock_that_is_far_ahead` is marked.
