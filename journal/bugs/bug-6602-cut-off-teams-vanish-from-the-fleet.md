# Bug 6602: a team that is cut off vanishes from the fleet, and other false figures

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

| what the view of the fleet did | fix |
| --- | --- |
| It counted only trusted keys. After a team's only admin or a coordinator was revoked, they vanished and the figures improved | Each region has `cut_off` and `coordinator_cut_off`. The command and the console list and count them |
| With `keep`, "Growing fastest" gave figures for other regions, from the few of their facts that are kept | It lists only subtrees in kept scopes, and the console says so |
| It called a team "SILENT" that had only signed nothing | The text says "signed nothing". The JSON keeps `silent` |
| It said "2 weeks ago" for under 11 days | Ages are rounded down, in days at most |
| A team's page said "Last synced just now", which was this device's last meeting | It says whose meeting that was, and when the team last signed a fact |

Cut-off teams have a list of their own, so a program that reads `teams` gets what it got. They take only the room that trusted teams leave of a region's 4,096, so a revoked thief's made-up teams push out no live one.

**What is left.** A team that was ended on purpose is listed as cut off too, until a compaction drops its enrollments. A team is not listed as cut off while it has one trusted key, even if that is no admin. A team's page now reads the fleet's survey, whose first look reads the whole log. That was not measured on a large store.

The tests are in `true-statements.test.js`, `cli/fleet.rs` and `nothing_unasked/test_true_statements.py`.
