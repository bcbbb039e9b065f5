# Bug 11805: `recipients` was refused on a phone once a listed member was cut off

Status: fixed.

**Found by** an independent check of the clients. A phone kept the team. An admin who had enrolled one listed member was revoked, and from then on the phone refused as `not_kept`.

**Cause.** A partial device refuses every question about a cut-off key, which may be a subkey in another scope. The list asked that question about each member.

**Fix.** For the list, it only matters whether the key may act for this team. As a subkey it could only if a listed member had enrolled it. So the key is left out under the rule by which a partial device denies a subkey: it has agreed on the team's rosters, and on that key's slot below each listed member.

**Test.** `a_phone_lists_its_teams_members_without_one_who_is_cut_off_unless_that_is_a_members_subkey`.

**Cost.** It adds no refusal. The list is still refused if another listed member lies in a scope that the device does not keep, and so is a question about the cut-off key itself.
