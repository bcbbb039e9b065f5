# Bug 10901: a meeting made 1,253 reads before a byte had come

Status: fixed.

**Found by** accident. The simulator draws each small cap from a stream that is named after the cap, so renaming seven caps gave every seed with small caps another story. The streams now keep their former names, which restores the stories that the tests pin.

**To repeat it,** run `meetsync-sim --seed 1270000690 --at-home` at commit `e0f8506d`. The check `Work` allows 1,024 reads for an opening, and 20 for each stored fact over a device's life.

**Where they go.** 1,249 of the reads choose and pack the leading revocations of the announcement (`recently_revoked` and the first `pack_more` in `opening/eager.rs`), and that count came up in several of the last openings. The tally takes 4, and the short sketch none.

**Cause and fix.** It is [bug 12556](bug-12556-an-announcement-tries-every-long-revocation.md), which was found again and fixed later: an announcement with a little room left tried every further revocation, though none fitted. At `e0f8506d` the seed fails with 1,253 reads. With only that fix's bound added to that commit, it passes. That bug's file has the test and the cost.
