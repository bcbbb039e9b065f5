# A check of the fixes to handovers, earlier keys and a mistaken config

It was made by someone who wrote none of them, on real processes.

## Finds

[Bug 4460](../bugs/bug-4460-a-lost-config-and-a-missing-card.md) and [bug 4461](../bugs/bug-4461-the-log-does-not-show-who-knew.md). Bugs 81, 2772 and 4300 each got a marked test for a case that is left. The files of bugs 31, 83, 330, 569 and 2652 have verdicts on their arguments.

## Without a find

- 229 random histories of edits around a late copy, judged by which list each edit was made from. In 76, a second admin could recover first, and peers could run 0.2.0. No member was let in or shut out unasked, and no compaction changed a plan.
- Compactions beside a thief's 5,000 rosters. Only a device with a late copy due kept them, until it had recovered. It then says only that there was nothing to drop.
- 18 handovers in a row.
- Moves of the second copy there and back, and killed at their syncs and renames.
- 800 abandoned audits and compactions, and a stop with 700 waiting.

A wrong guess: a compaction seemed to take a notice out of the plan. The daemon had signed it meanwhile, and does so without one.

## Tests that were changed

- **Five tests of recovery (bug 3402): as strict.** The old ones required a guess where a settled conflict leaves the same facts. The new ones require the same members, and fail on any further question. A new test pins the case that needs none.
- **`--yes` became `--seen` in set-ups (bug 32): as strict.** No assertion is weaker. The four unchecked calls of `--yes` in the tests of thieves are about rosters, and have no key in their plans. The browser's test passes.
- **The judge's `names_a_fallen_guardian`: right.** The old judge called a documented refusal a fault. The new one excuses only an enrollment that names a guardian who has fallen by the device's next listing. It is looser than it need be in one way: the judge has only the error's code, so any `bad_request` for such a call passes. Like the old one, it does not demand the refusal.
