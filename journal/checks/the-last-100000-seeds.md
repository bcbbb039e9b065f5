# The last 100,000 seeds

We ran 100,000 fresh seeds of the simulator, from 1800000000, on `215e0d4c` in the `checked` profile. All 1,000 batches ended. **Sixteen seeds failed:** ten by four new bugs, one by a known cost, and five by mistakes of the simulator.
No judge saw a wrong yes. One seed lost acknowledged facts, after five faults. A seed stops at its first failure.

The code was frozen, so nothing was fixed. No judge and no workload was changed, and all sixteen still fail. Replay one with `meetsync-sim FLAG --seed N`.

| mode | seeds | failed |
| --- | --- | --- |
| usual | 84,000 | 13 |
| `--at-home` | 4,000 | 1 |
| `--partial` | 4,000 | 1 |
| `--resuming` | 4,000 | 0 |
| `--bulletins` | 4,000 | 1 |

The causes were read from the traces, with prints and switches in a scratch build. Nobody else has checked them. "Contract" is the result with `--judge contract`.

## Where the system is wrong

| seed | contract | cause |
| --- | --- | --- |
| 1800030426 | passes | [Bug 1801](../bugs/bug-1801-an-unread-head-hides-a-cut-log.md): six acknowledged enrollments are dropped with a cut log, since no copy of the head is both new and readable |
| 1800035953 `--partial` | line 1 | [Bug 1802](../bugs/bug-1802-a-members-subkey-enrollment-stays-behind.md): a partial device holds an enrollment, and never passes it on |
| 1800015849 | line 10 | [Bug 1800](../bugs/bug-1800-an-alarm-after-two-disk-errors.md): a sync of the only home fails, then the second write of its records, and then the power. The alarm needs an operator |
| 1800096175 | line 10 | The same |
| 1800016209 | line 10 | Bug 1800, where the second error is in the label's write or its sync |
| 1800036157 | line 10 | The same |
| 1800073555 | line 10 | The same |
| 1800094914 | line 10 | The same |
| 1800088285 | line 10 | Bug 1800 with two folders: a kill had stopped the write to the second |
| 1800040883 | line 2 | [Bug 1803](../bugs/bug-1803-a-list-of-full-subtrees-widens-to-nothing.md): a report omits an unsettled subtree. The usual caps rule that out |
| 1800030163 | passes | [The cost of seed 1605008927](failing-seeds.md#three-costs-that-stay). With `agreed_spans` and the leader's `queued_spans` at 1, each sweep gains one item, and the meeting times out. It passes with the usual `queued_spans` |

## Where the simulator is wrong

All five have been [mended](../bugs/bug-4373-five-mistakes-of-the-simulator.md) since.

| seed | contract | what it says | why the device is right |
| --- | --- | --- | --- |
| 1800042861 `--at-home` | passes | A compaction dropped a revocation | There was no compaction. A provisioning failed with a disk error, so nothing was acknowledged, and the store is empty. The judge excuses that by the snapshot's valid facts, but this one had only a pending notice |
| 1800098814 | passes | A disk is only full, and a key is still trusted | Limit A. One call brings 132 revocations to a nearly full disk, with a home of 128 KiB. 130 fit their share and go in force, and two leave their names. The judge goes by the stored facts and asks no question, and `check_taken_on_full_disk` does not allow for the share. **Partly traced:** we did not ask about that key, or compare it with the two names |
| 1800063780 | passes | Who pays for a fact has changed | A failed compaction left its old log, and a fact that it had dropped was handed in again. A flipped bit in the manifest then caused a repair, which keeps both logs. The judge allows that after damage, but had forgotten the flip, which shows only at the next start. **Partly traced:** the old record and the judge's forgetting were read from the code |
| 1800046810 | line 11 | An answer lapses with no cause | Limit B. The only witness lies, and takes back its word. The judge excuses that if exactly one meeting counts, and here the same liar had also had an earlier one, which was cut |
| 1800037119 `--bulletins` | line 10 | A device does not answer again | It awaits a declined fact, which it gives up after a period with room. The simulator lets that period pass only if two members are confirmed, and here one is. With the period, the seed passes both judges. The device then still refuses about one branch, under limit C |

## 16,000 more with `--partial`

These ran afterwards, from 1810000000 on the same commit, and make 20,000 in that mode. All 160 batches ended, and three seeds failed. None shows a wrong answer.

| seed | contract | cause |
| --- | --- | --- |
| 1810002040 | line 1 | Bug 1802: a root enrolls one of its admins as a subkey too |
| 1810006616 | line 1 | The same |
| 1810007704 | line 12 | [Bug 1804](../bugs/bug-1804-the-first-refusal-names-the-wrong-cure.md): a subkey with two sponsors is refused as `not_kept`, although one is kept. **Partly traced:** the enrollments were printed, but the choice of the reason was read from the code |
