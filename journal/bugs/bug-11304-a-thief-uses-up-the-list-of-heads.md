# Bug 11304: one stolen admin uses up the list of heads

Status: fixed.

**Found by** an independent check of meetings. A thief enrolled a line of three admins, and each of the four signed 8,100 rosters. Phones then refused about 2,450 honest teams.

**Cause.** An only child inherited her sponsor's whole share, and what the sponsor had used was not subtracted.

**Fix.** The walk charges each step to all the admins above it, and reads next below the child that has been charged least (`trust/heads/fair_walk.rs`). A page's `turn` still goes by the even share.

**Tests.** `a_line_of_stolen_admins_uses_up_only_its_own_part_of_the_list` and `a_network_that_is_a_little_too_large_to_list_is_refused_only_in_part_and_says_why`.

**Cost.** A network that fits the list gains no refusal. In one that does not, this release and 0.3.0 leave out different subtrees. A thief can still take up to two and a half times as many steps as the largest subtree beside one of her sponsors', which matters in a network that nearly fills the list.
