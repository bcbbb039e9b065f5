# Bug 802: the simulator did not know the wide refusal of a team with many conflicts

Status: fixed in the judge

**Found by:** the simulator (seed 73011718 at the time).

## How it showed
A device refused a roster with `fact_awaited`, and the judge found no cause.

## Cause
The judge was wrong. A peer had named a revoked key below an admin of the team, and the device did lack that revocation. The seed's caps were small, and the team was past them both in admins and in conflicts, so the device could not list the rosters that decide. It then refuses for any such revocation, as it does for a late enrollment ([bug 72](bug-72-a-team-that-has-had-many-admins.md#what-it-cost)). With the usual caps that takes over 256 of each.

## Fix
The judge allows that refusal only past both caps, and only if the device may lack a revocation below the named signer, in a live subtree that has an admin of the team (`checks/allowances.rs`). The promises now name this case. The library is unchanged.

## Test
`a_team_with_too_many_admins_and_conflicts_waits_for_any_revocation_below_its_admins` in the simulator's `found/limits.rs`. With one conflict fewer it demands the answer.
