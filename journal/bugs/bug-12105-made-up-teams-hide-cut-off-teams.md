# Bug 12105: a stolen admin's made-up teams hid cut-off teams from `fleet`

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0. It was bred by the fix of [bug 11412](bug-11412-fleet-misses-a-cut-off-team.md).

A team's admin enrolled 4,100 keys in scopes below her own. `fleet` no longer named a sibling team whose admin was revoked.

**Cause.** Live and cut-off teams shared one limit, and the live ones came first, whatever their depth.

**Fix.** Each of the two lists has that limit to itself, and takes the teams nearest to a root first.

**Cost.** A region's overview can name up to 8,192 teams.

**Test.** `theft_stays_local/test_fleet_beside_made_up_teams.py`.
