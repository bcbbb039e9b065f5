# A second reading of changed fault tests and judges

An independent check read these changes at 8233ec0d. It built nothing, and ran only the checker's `test_requests.py`, which passed. So each verdict comes from reading.

## The simulated operator (640526bb, 90e1891e): looser than promise 10

The old judge was wrong. The fix of bug 3 makes a wait last until an operator ends it, and promise 10 allows that in a full subtree in which one sponsor has more revoked keys than a device can name. **But the new judge is not as strict, and must change.**

- `too_many_to_name` accepts any `FactAwaited`. That is also the reason for an awaited enrollment, and for a wait that should end by time. It does not ask whether the subtree was ever full.
- It counts every key of that sponsor that anyone has revoked, also those whose revocations the device holds. The simulator's small caps have 1 to 4 names, so 2 to 5 such keys suffice.
- The operator then hands in those revocations, even if a peer holds them. If no wait was lasting and there is no alarm, the operator's word closes the gap instead.
- The second visit adds `SWEEPS_WITHOUT_OPERATOR` sweeps beyond `MAX_SWEEPS`, for the whole fleet. That raises a limit of the test.

Beside such a sponsor, a seed can now pass with a wait that wrongly never ends, with revocations that gossip never delivers, with a gap that never closes, or with a fleet that converges too late.

The operator should come only where the judge's own record says that the subtree may have been full and that the device was told or offered too many names. `maybe_awaited_whole` in `checks/allowances.rs` counts those. The second visit's sweeps should come out of `MAX_SWEEPS`.

## `test_provision_after_damage.py` (45fb0da8): right

Damage that no index names must now open the gap, so the old demand for a denial at once pinned what was to change. The tests still demand the same denial, the stored removal and a clean audit, and the removal's author stays stopped. The operator's word brings no fact, so it cannot hide a lost removal. They no longer show that this device answers again without an operator.

## An earlier release's `expired` (4a6d91f6): right

The old judge demanded `forgotten` of programs that lack that reason. Only a release before 0.3.0 is excused, and the rule for `allowed` is unchanged. Such a program may now say `expired` of any challenge that its present run did not give, even one that nobody gave. That is a denial either way.

## The sizes of datagrams (244cbde3): right, with less coverage

The five callers would no longer have met the short form, and their assertions are unchanged. The vectors' test and the fuzzer's seeds lose nothing. But the history checker and the strict check used to send a whole revocation for a key with several enrollments. The strict check now sends none of the usual 235 bytes, and the history checker does so only if it gets no datagram in 231. So a fault in hearing a whole revocation beside failing nodes could pass. They should ask for both sizes in turn. The history checker also drops any error of its first request unrecorded, where it should drop only `too_large`.

## The bound on orphans in `judge/travel.py` (d0b3a8fb): right

It is stricter, and is again the bound of 077a285c. It lets nothing new through.

## "Anew" in `test_modem.py`: not shown there

The second half begins while the ordinary repeats still run, and the hearer already holds the revocation. So it would pass if a live enrollment brought nothing back. `assert_it_is_sent_beside_its_sponsors_fall` in `revocations_cross/datagrams.rs` covers that in the library, for three tests. It lets the repeats end, demands silence, adds the enrollment, and demands that a new hearer has the revocation in one turn. No test of a real daemon was found for it. The test's name should lose "anew".

## The five searches in `test_cut_links.py` (5b3c83f5): as strict

Five tests run one search each, with the same bounds, step and assertion. Each probe founds a new network, as before.

## The runner in `scripts/suite/` (5b3c83f5): nothing is left out

Every step of `scripts/test` and `.ci/run` at 077a285c has a job. A job that fails, cannot start or is never run fails the whole run, and each Rust or process test must report that one test ran. Two weaknesses remain:

- Results are kept by the job's name, so of two jobs with one name, a later pass would hide a failure. The checker's jobs are named by file name alone, though its folders are searched in depth. No two of its 40 files share a name today. `Queue.add` should refuse a name that it has.
- Where git lacks 077a285c, as in a shallow clone, the tests with that release are skipped and count as passed. The skip is printed, but the last line does not count it. Those tests are new, so nothing of the old command is lost.

## What was changed afterwards

The simulated operator now acts only if the judge's own record shows a subtree that may have been full, with more revoked keys of that sponsor than the device can name. The sweeps after its second visit count among `MAX_SWEEPS`. Those are the two changes that this reading asked for. Its other remarks still stand.
