# Bug 10902: the basis of an edit depended on the order in which a conflict had come

Status: fixed.

**Found by** `test_every_reading.py`, once [the latest removals](../decisions/latest-removals.md) reached a partial device in another order than a whole one. Two devices with the same rosters gave different values of `basis` for a team in conflict. No verdict differed. An edit with the other device's basis would have been refused.

**Cause.** The basis hashed the index's code for each list of members. That code is shorter for whichever roster of a version came first.

**Fix.** The basis hashes the members themselves. That reads the rosters of the versions in conflict, which are 512 at most.

**Test.** `the_basis_of_an_edit_does_not_depend_on_the_order_in_which_a_conflict_came`.
