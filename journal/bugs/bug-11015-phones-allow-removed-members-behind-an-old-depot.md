# Bug 11015: upgraded phones allow removed members behind a depot of 0.3.0

Status: open (wrong yes). **A thief, and a depot of 0.3.0.** If a stolen admin invents so many teams that a depot of 0.3.0 cannot list the honest ones, an upgraded device with `keep` that meets it goes on answering about those teams, and allows members who were removed since. Upgrade the depots before any device with `keep`, and revoke the thief.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. It was bred by the fix of [bug 11304](bug-11304-a-thief-uses-up-the-list-of-heads.md). Phones of 0.3.0 refuse here.

The network had 2,500 teams, and a depot of 0.3.0 held that thief's rosters. In 200 honest teams a deputy dropped a member. Two upgraded phones finished meetings with the depot, and then met each other. They allowed 152 of the 200, in 2 of 2 runs. The other 48 crossed as named removals. With an upgraded depot they denied all 200.

**Cause.** The depot's walk leaves out the honest teams, and the phone's fair walk does not. `behind::note` enters only what the phone's own list leaves out, so the phone keeps its earlier agreement there.

**Not fixed.** A phone should fall behind wherever the peer's list was cut, which would end bug 11016 too. That is a new rule, and has had no review. Undoing the fair walk would bring back bug 11304.

**Test.** None yet.
