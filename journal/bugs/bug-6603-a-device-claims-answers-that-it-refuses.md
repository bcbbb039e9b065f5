# Bug 6603: a device says that it answers for a team about which it refuses

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

**A partial device.** One that keeps `north` listed a device of `south`. It then refused about every key off that roster, since any of them may be a subkey of that device. It still said "This device can answer for this team", because `coverage` asked only about the members.

It now also asks about one key that is off the roster: the first of its own chain, from the root down. That uses the real answer, so no second copy of the rule exists. If the roster lists the device's whole chain, nothing is asked. `roster add`, `roster sign` and the console warn before they sign such a list. The refusal itself is right, and stays.

**A coordinator after a boot.** It had met one team's admin, and refused about that team. `answers_own_team` was true, since it asked only about the roster of the region, which has none. For an admin it now asks about each team within the scope, and beyond 64 teams it says no. The console's first page showed a reason only if the device was wholly stale. It now also shows why it refuses some questions, with the cure.

The tests are "a device that keeps one region" and "a coordinator that has booted", in `true-statements.test.js`, and `Rosters` in `nothing_unasked/test_true_statements.py`.
