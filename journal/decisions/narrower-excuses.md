# Narrower excuses

A reading of what had been weakened since 0.1.0 found that the judges passed broken promises. Each excuse below now needs its limit's condition. What then failed is a bug.

| judge | it used to | it now | caught just outside |
| --- | --- | --- | --- |
| strict check | print "held", and exit with 0, beside alarms under a limit | prints "BROKEN under limit", and exits with 3 | `test_strict_limits` |
| | grant limit C where `never_restored` had kept a copy | does not | the same, and `test_blank_witnesses` |
| | grant limit E on the report's word | adds up the subtree's facts | the same |
| history checker | let a tenth of meetings leave out a subtree with no cause | fails each | `test_and_so_does_a_single_one` |
| | excuse an operator after the loss of the store alone | needs both folders | `test_only_harm_to_every_copy_excuses_an_operator` |
| simulator | grant limit E on any device with small allowances | adds up the subtree's facts | planted: `full-at-half` |
| | excuse an operator after any power cut or disk trouble | needs harm to every disk | planted: `second-word-never-comes` |
| | not notice that an operator handed revocations in again | judges that too | |

The judge of the contract catches the two planted bugs in seeds 2 and 6, both as `TheftStaysLocal`. So the second does not yet show that the rule on operators can fail; the blank seals below did.

## What then failed

| | |
| --- | --- |
| [2601](../bugs/bug-2601-a-quiet-revocation-in-a-complete-meeting.md) | 14 of 1,000 seeds |
| [2602](../bugs/bug-2602-witnesses-of-one-branch-need-an-operator.md), [2603](../bugs/bug-2603-no-witness-is-left.md) and [1341](../bugs/bug-1341-a-name-that-nobody-can-fill.md) | with 2601, 406 of 1,000 seeds. Their fleets are tiny, and most devices are harmed |
| the blank seals, bug 2071 | 7 of 1,000 seeds with `--resuming` or `--bulletins` needed an operator with no boot or loss. We read four of them, and each had had a full disk. All seven pass since that fix, though a fix also changes the stories |
| [2604](../bugs/bug-2604-a-new-admin-on-a-partial-device.md) | both short runs with partial devices |

To end a seed at each of those would have left two in five unjudged at their end. So the simulator counts them as broken by that bug, each on its own condition, and goes on. A marked test fails once no seed shows one.

`test_real_run` draws its faults at random, and would fail by 1770, 2603 or 2604 in many runs. It still takes those two complaints, within the bounds that the judge had. `scripts/check-promises` takes none.

## One excuse became wider

`test_real_run` also failed once on 0.2.0 under promise 11: a device that keeps `north` refused about a new admin's teams. The judge means to allow that of any partial device (`is_kept_since`), but asked whether some *fact* was unkept, and all lay in `north`.
No thief was involved. It now asks whether a side is partial. The refusal is bug 2604, and has its own marked test.

## Still wide

- After any earlier disk trouble, a refused meeting skips `RevocationsCross`, and any bad sector excuses `NoFalseDamage`.
- `may_be_briefed` allows any answer after any meeting with a confirmed key above.
- Half of the answers that are due may be refused.
- Limit D begins at 50 orphans, far below the real bounds.

## Bulletins

With bulletins on, all 771 tests of real processes that ran passed on 0.2.0, but for one that needs a root which signs none. It now says so. `scripts/check-promises` runs them that way.

## An independent check

Two things passed that had failed before, both in the history checker.

- **The quota was gone.** Any number of meetings could leave out an honest subtree if each blamed its link, or a side had had a full or damaged disk. Those had counted towards the tenth, so "within the bounds that the judge had" was not true. The quota is back, beside the rule for each meeting. `test_broken_links_explain_only_a_tenth_of_the_meetings` failed without it.
- **The wider excuse was wrong.** It passed bug 2604 in silence, also in `scripts/check-promises`. The judge fails that refusal again, in words of its own. `test_real_run` takes those as a third known complaint, so it alone is still looser than it was, until 2604 is fixed. No story tests those words. The older excuse, where some fact is unkept, still hides the same bug.

The rest is as strict or stricter.

| | why |
| --- | --- |
| simulator, by reading | Each new condition implies the old one, since a fleet's allowances are all small or all usual, and are only raised |
| strict check, by reading | Each limit needs more than before, and 3 is a failure |
| `check_operator`, by reading | Harm to both folders includes the store |
| `test_rebooted_coordinator.py` | Without bulletins nothing changes. With them, and without the new line, the marked test of bug 1581 passed. So the line keeps a bug showing |

Of 1,000 seeds on a later commit, none failed and 409 were broken by an open bug. None of those was by 1341, which needs `--at-home`. The two planted bugs, the 771 tests and the counts of 14 and 7 seeds were not run again.

Two more excuses are still wide in the simulator. Harm to every disk excuses an operator for the rest of the seed, even after the device was confirmed again. And bug 1341 is blamed for a refusal at rest after any earlier disk trouble.
