# Bug 11919: a phone awaits a roster that it had no room for, although a higher one has come

Status: fixed.

**Found by** a draft of a test for [bug 11302](bug-11302-phones-vouch-where-heads-passed-them-by.md). Release 0.3.0 has it too. The fix of [bug 11108](bug-11108-a-wiped-phone-awaits-a-former-head.md) does not cover it.

Forty teams of another region signed version after version, until a phone declined some. It was compacted, and got version 100 of each from a depot. After two finished meetings it still refused four of the five teams that were looked at.

**Cause.** By reading, `Ledger::is_missing` lets a higher head end the wait only for a roster that the disk lacks, and not for one that a full subtree has declined. Of other scopes a partial device is sent only the heads, so the declined version never comes again.

**Fix.** A higher head of the same signer now ends that wait too.

**Test.** `test_it_has_declined_versions_that_are_replaced_since` in `processes/right_roster/test_after_a_full_subtree.py`.

**Cost.** None.
