# Bug 1561: `not_kept` for a team that is kept

Status: fixed

**Found by** [an independent check](../results/promise-checks.md) at `6f9ce921`, 81 times in the two fleets with partial devices. **Fixed.** It broke line 12 of [the contract](../../docs/promises.md): the refusal is safe, but its reason and its cure are false.

In all 81, a thief had given the team over 256 live admins, from 262 to 491, and the judge held no answer to be due: the device had not lately finished a call to a witness that keeps as much. The true reason is `not_agreed`.

From reading the code: past `team_admins`, a team's basis is everything but the subtrees with no admin of it (`all_that_may_sign_for`). That includes spans which the device does not keep, and `support_for_spans` says `NotKept` if any missing span is such a one.

On real daemons with 261 admins, a phone that keeps the team and one that keeps the region both answered after finished meetings with a whole device. So we saw no lasting refusal. That small trial did not show the false reason.

## The fix

The refusal could last, and a better reason alone would have had a false cure. With 20 deputies of 14 admins each, no sponsor has so many that its whole subtree is kept. A phone then refused its team even after a finished meeting with a whole device.

For a kept team, that basis now has only kept spans. Those hold every admin of the network, and each roster of that team, so nothing outside them can change the answer. The test is `hundreds_of_admins_do_not_make_a_kept_team_unkept`.
