# Bug 2353: a full lobby cuts slow callers before their revocations cross

**Found by** [an independent check of crowds](../check-of-radio-and-crowds.md). **Open.** The fix of bug 2301 bred a part of it.

200 phones called a depot that had 30 revocations, with round trips of 300 or 600 ms. In three runs 20, 18 and 16 went on trusting a revoked tablet. With a depot of 0.2.0 they were 15, 0 and 7.

**Cause.** While a caller waits, the oldest in a shared place is cut after 1 s. Since bug 2301, displaced meetings fill the lobby too, so a caller in its handshake was cut while they went on with their backlogs.

**Tried, and undone.** [Cutting the meeting that was displaced first](bug-2353-cut-the-displaced-first.patch) instead let keyless callers cut honest carriers before their revocations had crossed: an independent check saw 1 and 5 of 12, against none before. So `test_a_displaced_meeting_is_cut_before_a_caller_that_has_had_nothing` is marked.

**What is left.** Even with that patch, the crowd of 200 leaves 11 to 19 phones behind, so most of the harm remains. With over 128 callers in their handshakes, or over 192 in all, one can still be cut too early, and must call again. A longer stay would let a thief's callers delay a carrier, and was not tried. Marked test: `test_a_slow_caller_in_a_full_lobby_gets_the_revocations`.
