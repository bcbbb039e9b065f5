# A reading of the judges that the last checks changed

By someone who wrote none of these changes. Most come from [the check of the faster meeting](check-of-the-faster-meeting.md).

**Three judges and one test were too loose.** Each let a false refusal pass, and none a wrong yes. The reading changed no code. All four narrowings have since been [applied](#applied).

The nine unit tests of these judges pass. "Shown" means that a made-up history, varied from those tests, was judged. The Rust and the process test were only read.

## Too loose

**The contract's rule for a key that was called revoked** (`contract/refusals.py`). It starts from any visit of the last period, the cut one included. So a later complete meeting does not end the excuse, as it does in the design's judge.
Shown: after the cut meeting and then a complete one, only the design's judge reports the refusal. That judge still runs, so the checker as a whole catches it.
*Narrowing:* pass only the latest meeting that makes the answer due as `since`, in place of every `recent` visit.

**`may_lack_names`** (`judge/gap.py`). A wipe before the upgrade is rightly excused. But one run of 0.2.0 now excuses `facts_missed` after every later wipe too, although this release names a store's rosters when it loads it.
Shown: 0.2.0, an upgrade, a meeting, 100 s and a wipe pass both judges. So an upgraded fleet no longer checks promise 12 for that refusal after a wipe.
By reading, a wiped witness that still runs 0.2.0 now also counts as one that may warn of a gap, which that release cannot do.
*Narrowing:* count a run with `lacks_forgotten` only until a run of this release `has_had_time_and_room`, or again if a restore brings back a second folder from before that. In `may_warn`, replace `not run.is_old` by `not run.lacks_forgotten`.

**`has_called_as_newcomer`** (`judge/gap.py`). Any earlier call will do. Shown: the refusal may name a newcomer whose only meeting was complete, 100 s before the disk filled. That is a false reason and a false cure (promise 12).
The gap itself must still have a cause. The older rule for the fleet's own peers has the same flaw.
*Narrowing:* the call must overlap a run of the device, and that run's `tight_since` must be no later than the call's end plus the skew.

**The last assertion of [bug 8701](../bugs/bug-8701-a-lost-file-of-names-and-a-wipe.md)'s test.** The assertion against the wrong yes is unchanged, and the longer refusal is what [the manual](../../docs/behaviour.md#gaps) says.
But the old test showed that the device answers again (promise 10). Now one that refuses for ever, for any reason, passes.
*Narrowing:* also assert the reason `facts_missed`, then run `declare-current --handed-in-again`, and assert `NO`.

## Applied

All four are done, by someone other than the reader. No third person has read them. Each of these unit tests failed with the loose judge:

- The contract's rule: a new case of `test_nothing_else_is`, in `test_called_revoked.py`.
- `may_lack_names`: `test_after_an_upgrade_only_the_old_second_folder_explains_it`, in `test_gap.py`.
- `may_warn`: `test_a_witness_of_a_release_without_gaps_warns_of_none`, there too. The rule keeps `is_old` beside `lacks_forgotten`.
- `has_called_as_newcomer`: `test_it_may_not_name_one_that_called_while_it_had_room`, there too. The older rule for the fleet's own peers still has the flaw.

Bug 8701's test now asserts the reason and the cure. It runs real daemons, so it has no made-up history. It passes with the fix, and fails at its first assertion on a build without it.

162 of the checker's unit tests pass, and so does one real run of 25 s (`test_the_promises_hold`). No fleet with an older release was run under the narrowed judges.

## Accepted

**`is_dated_ahead`** (`judge/facts.py`). It still needs an unanswered request to that signer to revoke that very key, made before the date. The signer must also have a revocation of exactly the second before. So no key is revoked unasked (promise 8).
One lost request can explain two revocations of its key, as it could before within 2 s.

**The rest of a run comes too late** (`aabf4dd3`). The workload is stronger, and the link still counts as calm, so the meeting must still finish. Its new draws reorder the workers of old seeds, so an old seed that now passes proves no fix.

**The scripts wait out a silence** (`b2d09459`). They wait only for the time that the simulator itself has set. That ends with the run's timer, and the meeting's time limit still holds, so a deadlock still fails.
The wait does not ask whether any bytes are held back. So a sender that leaves a run open until that timer fires may now pass these scripts. That costs time, and breaks no promise.
