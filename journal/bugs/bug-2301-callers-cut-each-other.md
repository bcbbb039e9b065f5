# Bug 2301: callers beyond max_meetings cut each other before revocations cross

Status: fixed

**Found by** an independent check of a record of requests. **Fixed.**

100 phones called a depot that had 30 revocations. Each beyond the 64th cut an earlier meeting at once, however young, and up to 18 phones went on saying yes.

A displaced meeting now takes the newcomer's place in the lobby, and goes on for up to 10 s. Making the newcomer wait was rejected, since a thief's callers would then delay every carrier. The threads stay within the lobby's places and `max_meetings`, and the memory within its budget. Beyond 192 callers at once, a displaced meeting may get only the lobby's least stay of 1 s.

Test: `test_a_caller_that_loses_its_place_still_gets_the_revocations`.
