# Bug 12920: a long meeting of revoked subkeys ended in a slow search

Status: fixed.

**Found by** the suite. The rule that takes one key's even parts for a flood ([the decision](../decisions/floods-yield.md)) bred it, so no release has it.

**How it showed.** The last meeting of `a_meeting_in_which_too_much_changed_is_followed_by_another_whatever_the_budget` was cut at 60 s, with all of its 55,368 facts across. It had taken 59,947 ms, and a copy of it now took 61,541.

**Cause.** A revoked key differs in two tiers, and what crosses for one span settles the other. The estimates of the spans that are left then go stale, and only two were asked about in a round trip. That was hidden while those questions went beside the facts. Once the subkeys counted as floods, about 75 came after the last fact, on an idle link.

**Fix.** That rule applies only to admins and devices, and their revocations. The tests of floods pass as before. The decision's figures for floods of subkeys were measured without the rule.

**Rejected.** [Halving what stale spans count for](bug-12920-discount-stale-estimates.patch) brought the copy to 59,961 ms, but the test still failed. It also let a peer have eight times the lookahead asked about at once.

**A wrong guess** was that the test's first meeting took more flights. It takes 123, before and after.

**Test.** That test, unchanged. Its facts alone take 59.5 of its 60 s, so any small cost in a meeting will fail it again.
