# Bug 11412: `fleet` missed teams that were cut off

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

The coordinator of `kenya/north` revoked the admin of `kenya/north/water`. `fleet` listed no team as cut off.

**Cause.** All that lay below an admin whose scope has a `/` counted as that admin's team.

**Fix.** Each admin and device counts for the scope of its own enrollment, as the manual says. Where a region has too many teams to list, those nearest to a root come first, so a stolen admin's made-up teams push out none beside it.

**Cost.** A scope below a team's, such as a crate's, is now a team of its own in this overview.

**Test.** `test_a_cut_off_team_below_a_district` in `honest_refusals/test_whole_lists.py`.
