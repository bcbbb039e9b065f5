# Bug 5370: a peer without feature bit 7 could have 16 questions open

Status: fixed

**Found by** a review of the change that added that bit. **Fixed.**

The protocol allows such a peer one unanswered question about marks. The bit limited only what this side asked, and not what it took. No verdict was wrong.

**Fix.** The bit decides both. It costs honest peers nothing, since those without it ask one at a time.

**Test.** `so_does_a_second_question_by_a_peer_that_has_not_offered_several`, which was seen to fail.

**An independent check** had real daemons of 0.2.0 and 0.1.0 fetch 5,000 revoked keys from a peer with a full subtree. No meeting ended out of turn.
