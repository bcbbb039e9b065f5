# An independent check of disputed members, and of five changes to the tests

## Late copies

Reading led to bugs 3400 to 3402. About 170 random histories of five admins, on real processes, led to bug 3403. None split a verdict, overruled a decision, or left a late copy to make. In two, the first of two recoveries moved a member wrongly, since only the other admin held the last edit. The second mended that. Rescued keys, partial devices and older releases were not in those histories.

Bug 32's argument holds as far as it goes: a puppet's facts are those of an honest tablet. It does not show that no fix is possible. `--yes` could refuse keys as it refuses rosters, and `--seen` would still work. That would cost an upgrade step, and stop no device.

## Changed tests

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Bug 2608, the recorder | Yes: it lost a fact that the judge needs | Yes. The judge is unchanged, and the copy runs as a courier. After that race the next fault comes one start later |
| Bug 2650, two sponsors | Yes: it enrolled two keys | Stricter. Only the second enrollment overrides the guards |
| Bug 2653, a lost store | Yes: its excuse never ended | Stricter |
| Bug 1851, exports | Yes: it forbade a revocation that an export needs | Yes, but for that case: the same run, author and key, after `disk_full` |
| `scripts/test` | No, only slow | Yes, by reading: no filter, retry or time limit, and doctests still run |

The new tests of 2608, 2653 and 1851 fail on the old code.

The excuse for a roster that damage took (`lacks_roster`) is wider than needed. It has no end, and any roster that the signer ever signs for the team will do, also one that the device never held.

`test_cures.py` passes its 30 tests. Without the meeting that cures, all 27 that have a refusal fail. It tries one cause and one cure for each reason. For `no_recent_news` it looks only for the word "meet".
