# Bug 11919: a phone awaits a roster that it had no room for, although a higher one has come

Status: open (stall). If another region has filled its allowance on a device with `keep`, the device can go on refusing those teams as `fact_awaited` after `compact`, although finished meetings have brought their latest rosters. It waits for an older version that no peer sends to it. By the code, that ends after one period. Run `compact` before a region is full.

**Found by** a draft of a test for [bug 11302](bug-11302-phones-vouch-where-heads-passed-them-by.md). Release 0.3.0 has it too. It was seen before the fix of [bug 11108](bug-11108-a-wiped-phone-awaits-a-former-head.md), and has not been tried since.

Forty teams of another region signed version after version, until a phone declined some. It was compacted, and got version 100 of each from a depot. After two finished meetings it still refused four of the five teams that were looked at.

**Cause.** It was not traced. Of other scopes a partial device is sent only the heads, so the declined version never comes again.

**Not fixed.** No fix has been attempted yet.

**To stage it,** take `a_region_that_had_no_room_stays_refused_after_a_compaction`, leave the depot's `heads_per_page` at its default, and let the phones meet five more versions after the first refusal. Its last assertion then failed.
