# Bug 11305: a refusal names a false cure in a network that is too large to list

Status: fixed.

**Found by** an independent check of the system's limits. With 17,500 teams, a phone refused four regions as `not_agreed`, and advised a longer meeting. No meeting could help.

**Cause.** The list of heads stops at 32,768 heads and admins, revoked ones included, and a partial device gets other scopes' rosters in no other way.

**Fix.** The refusal is `not_kept`, whose cures work: ask a whole device, or add the scope to `keep`. The meeting's report says that it has left such subtrees out. The list is no longer than before.

**Test.** `a_network_that_is_a_little_too_large_to_list_is_refused_only_in_part_and_says_why`, which also tries the cure.

**Cost.** None.
