# Bug 11300: a finished meeting leaves heads behind

Status: fixed.

**Found by** an independent check of meetings, with no thief and no fault. Of 2,500 teams with names of real length, 1,000 dropped a member. A phone's next meeting said that all was reconciled, and the phone still allowed the member in 150 to 247 teams. One stolen team admin could bring that about at will, with 1,600 empty rosters.

**Cause.** Beyond about 700 changed heads there is no sketch, and whole pages are listed. Lists could take only 8 KB and half the bytes of the facts. Pages beyond that were given up, and the outcome asked only whether both sides had said `Done`. The constants were not in `Caps`, so the simulator never reached them.

**Fix.** A meeting with a partial device asks for every page that differs, except samples in a subtree that is unlisted anyway. `Heads::remainder` is the one account of what is left. The report names it, and the schedule reads the typed `Report::obstacle` in place of a sentence. See [the decision](../decisions/heads-at-any-size.md).

**Tests.** `a_phone_follows_its_whole_twin_when_a_thousand_of_2500_rosters_change_at_once`, `a_thiefs_teams_keep_no_other_regions_rosters_from_a_phone` and `a_meeting_names_the_subtree_of_a_head_that_has_not_come`. The simulator checks each finished meeting's heads, also with small bounds.

**Cost.** No further refusal. When over 700 heads differ, each side lists all its pages that differ: by arithmetic about 30 bytes for each head in the network. A thief who signs 700 rosters between two meetings can make them list all of hers, behind everything else.
