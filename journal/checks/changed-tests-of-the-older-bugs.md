# A second reading of changed tests, and of three cases called forced

This covers the existing tests and judges that changed between `bfbd09b2` and `d94f1529`. The verdicts are model-labelled, by a model that wrote none of the changes. They come from reading. Nothing was built or run, so the proposed edits are untested.

## Tests

| change | verdict | reason |
| --- | --- | --- |
| `junk_that_was_declined_is_not_sent_again` has two meetings before its rounds | **Weaker than needed** | The old limit of 20 KB for a first meeting contradicts the fix of bug 3, as that bug's file said beforehand. But the old first meeting also had to carry 30 honest facts in 3 s, and to restore the other teams' answers. The new one moves 214 KB of junk, and is checked only for its bytes. The second has no honest facts within its 20 KB either. The first should get both demands back |
| `a_wait_that_lasts_stops_no_key_that_is_not_revoked` delivers 200 in place of 300 | **Weaker than needed** | The carrier's 300 now cross, and 600 rightly make the sponsor wait. But the finished search also ends the carrier's word, so the test no longer has the word of too many that its comment names. It should keep 300, and cut the meeting with `meet_until_it_waits` |
| `test_its_bulletin_clears_all_members` (bug 11909) waits for all members | **As strict, but fails by chance** | The old wait was wrong, and the last assertion is unchanged. A name has 4 bytes. So one of 1,000 members or their admins shares a name with one of 5,000 listed keys in 0.23% of bulletins. The root's bulletin clears about 77% of the members anyway, which leaves 0.05%. That is the product's behaviour: the member gets no date from that bulletin, and the next has another salt. Neither the manual nor the bug's file says so. The test should let a second bulletin come, and tolerate no refusal after it |
| `planted.rs`, `datagrams.rs` and `quiet.rs` let a peer with the enrollments take all planted revocations | **Accepted. Looser on purpose** | They pinned bug 481. That peer's first meeting goes from 20 KB to 464 KB, which is each revocation once. The old bound now holds for a peer without the enrollments. In `planted.rs` two more meetings have limits. But `docs/threats.md` still says that a revoked thief cannot have junk passed on, and `docs/concepts.md` that its junk no longer travels |
| `neither_a_revoked_thief_nor_one_of_another_region_swells_a_bulletin` allows 769 names in place of 257 | **Accepted. Looser on purpose** | 257 contradicts the test of bug 4260, whose 300 honest revocations look the same to the signer. The new bound is the old one and one share, and the thief's 1,000 still exceed it. Another region's thief keeps 257, now also after her fall. No test bounds what she adds to a root's bulletin, which every device keeps |
| `a_thiefs_puppets_take_no_voucher_of_another_crowded_team` halves `bulletin_keys` | Accepted | The bulletin has the same 64 names, and the assertions are the same |
| `that_wait_takes_in_a_handover_which_comes_later_and_ends_after_a_period` is two tests | Accepted | The old scene's revocations are now verified, so a wait that ended would give a wrong yes (bug 12650). One test keeps every old assertion for a peer's word. The other keeps the old scene, and demands no yes after the period too. The file of bug 11807 has the old name |
| `a_tablet_that_stays_full_keeps_only_its_own_keys_waiting` cuts its first meeting | Accepted | A finished one left the wait only through bug 11111. The test asserts that the wait exists, and keeps its assertions |
| `a_device_that_fills_up_meanwhile_stays_within_its_allowance_and_awaits_the_rest` counts enrollments | Accepted | It took revoked keys for enrollments. Those keep their bound, and the revocations alone get their own |
| The idle meeting of a partial device may take 21 bytes more | Accepted. Looser on purpose | It is the one digest that the fix of bug 7201 sends |
| `a_conflict_at_the_top_is_refused_whoever_holds_which_list` judges when the heads have come | Accepted | It pinned bug 11906. That moment must come within the same time, and the answers are checked again at the end |
| `test_an_admin_who_is_away_adds_two_others` demands the yes and the flag | Accepted | The marked test contradicted promise 5, by which the highest version wins (bug 2652) |
| `nobody_steps_back_for_a_key_that_has_a_place_or_while_the_places_are_overfull` calls `end_standstill` | Accepted | It has the same scene, and also checks the counts |
| `second_copy.rs` leaves out `names-kept` | Accepted | That empty file is no part of the copy |
| Marks removed, both roles added, and helpers shared or given a parameter | Accepted | No assertion is lost. This includes `test_open_logins_after_a_provision.py`, which gains a witness and an assertion |

## Judges and the simulator

| change | verdict | reason |
| --- | --- | --- |
| The partial fleet's clock advances 1 ns before the settling meetings | **Accepted** | The old test was wrong: it demanded answers in the end from a clock that never moved. A warning has the time at which its meeting ended, and an agreement the time at which its meeting began. On a tie the agreement may be the older, so the refusal must stay. A real device can hit the tie only if a meeting begins in the clock's same tick. It then refuses until any later meeting, and gives no wrong answer. Ties within a round still occur, and no check or draw has changed. Only seed 29 of the four was traced. The comment of `Clock::uptime` should state the cost of a coarse clock |
| `fact_awaited` is allowed after a list of waits may have been lost (bug 12557) | **Accepted, and loose** | The old judge lacked the rule of bug 11913. The subtrees are those of the library's `maybe_once_full`, also the remembered ones of seed 277. But any failure of the disk before a start sets the excuse, and neither a period nor a wipe ends it. It excuses only refusals, and the final check still demands answers |
| The same after any full disk | Withdrawn by its author | It would have excused the refusal without a restart, although the library finds a list lost only at a start |
| A meeting earns time for names (bug 12951) | Accepted | It adds 40 ms for each name, times the opening's slowness, and the time for facts is unchanged. A new test shows that the library's meetings do last longer after names |
| `not_agreed` is allowed after a short digest | Accepted | It is bound to that peer, sponsor and tier, and to a meeting that was not whole. Taking the digest back ends it |
| `not_kept` in `unattended` | **Narrower, but for one case** | If the judge knows no state of a partial device, `may_not_know` excuses even the roster of a kept team. The old judge never did |
| `facts_missed` in `unattended` and `judge/gap.py`, the ballast, the lab's heads, and skipped tests | Accepted | Each is narrower |
| `judge/feeds.py` and `judge/freshness.py` (bugs 12558 and 12559) | Accepted | This reading agrees with the earlier one |
| `compared_groups` is shrunk, and two planted bugs are refitted | Accepted | The faults are the same. `partial-denies-a-visitors-subkey` has not been shown to be caught since |

## Cases called forced

| case | verdict | reason |
| --- | --- | --- |
| Bug 12800: a new disk forgets a removal | **Forced, as limit C** | Both folders are empty and the witnesses say the same in both histories. The harmless one must be answered. It is bug 69 for a roster |
| Bug 12852: a read-only second folder, and then a wipe | **Forced, as limit C, for a folder that takes no change at all** | The only copy is lost. A mark that is set ahead of time does not help, since the folder may be read-only from before the start. The argument should add that the witnesses are the same and have not heard. **The file's two narrower cases are not forced:** those folders can still rename a file, so they must stay open |
| A full region does not look full to phones that meet only each other | **Forced, as limit B, only if none of them has heard the report** | Take a phone that a root has told of the full region. It refuses about those teams, but tells no peer, and still counts as their witness. So its teammate says yes on the word of a phone that would not. That phone can tell the two histories apart. It could withhold its word for those teams, as a full witness does, and a liar would spoil only its own word. The stolen phone of the argument rules out only a report that overrules other witnesses. This half is an open bug, and has no test |

## What was done

The two tests that were weaker than needed have the proposed demands back, and `may_not_know` is narrowed. The documents are corrected. The open half of the full region is bug 12906, with a marked test. The test of bug 11909 is unchanged, and its file states the chance.

## The later corrections

Another model read these, and tried doctored stories. `siblings` has since been narrowed as it proposes.

| change | verdict | reason |
| --- | --- | --- |
| `judge/freshness.py`, `siblings` (bug 12672) | justified, but looser than it need be | A digest cannot tell siblings apart, so the refusal is by design. But the judge asks only whether the peer may hold a sibling's revocation, and not whether the two devices may differ there. In a doctored story both held the same revocations from the start, and a cut meeting was followed by a refusal. The old judge caught it, and the new one does not. So one revoked key excuses its siblings' refusals after every later cut. The judge should also demand that one device may hold a marker under that sponsor which the other may lack. It excuses no wrong yes |
| `tests/test_called_revoked.py` | justified, with two gaps | The lie that named C is now a true story, and D keeps its purpose. Four new lies are caught. The tests still pass if `siblings` ignores the role, or whether the sponsor is at or below the peer |
| `judge/feeds.py` (bug 12558) | justified, and as strict as the record allows | Only a revocation that was not known to be committed when the call began stops extending what a stream owes. The cursor and rosters still extend it, and three lies are caught |
| `judge/freshness.py`, `disowns` (bug 12559) | justified, and strict | It accepts one status, which must name that very witness and must not answer for the device's team. Every question is judged as before |
| `judge/travel.py`, `compacted_before` | justified, and slightly wider than the product | A compacted enrollment now pays for its key's revocation. A wipe or a new disk ends that, and three lies are caught. The judge counts all that a compacting run may have held, even if the compaction did not finish or kept the enrollment, and after a restore all that any earlier run did. That loosens only the bound on orphans, and no verdict |
| `judge/quiet.py`, planted revocations | justified, and narrow | It takes over 64 revocations below a revoked key, a chain of real meetings, and an enrollment that each device holds or has compacted. Four lies are caught. No judge demands that the cross-check delivers, so only the Rust tests hold it to that |
| `key_search.rs`, `a_cut_search_leaves_the_wait_…` | justified; stricter for revoked keys, looser for the new key | The old last step demanded the very rule that gave the wrong yes of bug 12670. Revoked keys are now checked both at once and a period later. The new key's prompt yes is still demanded by the marked test of bug 11111, which is open again |

## The judges of bug 12910

A third model read these, and judged the records again. Both narrowings that it proposes were made.

| change | verdict | reason |
| --- | --- | --- |
| Bug 12910: `not_agreed` for a sibling's digest needs that the two devices may differ | Sound | It accepts only a subset of what the version before it accepted, and only refusals. It matches the product, which ignores a digest that equals its own. The story in which both hold the revocation now fails the judge. This was checked against the code and the stories, not against the record that first failed. |
| Bug 12910: damage to `cards` can explain `facts_missed` with no peer | The judge was wrong, but the excuse is wider than its cause | The record bears the cause out: a bit of `cards` was flipped, an import failed as `damaged`, and the device logged that it could not name the unstored facts and opened the gap. The old judge fails the record and the new one passes it. But any damage to `cards` now counts, even in a run in which no import failed. A trial that demands a failed import in that run passes both records. No story tests this case. It excuses no answer, only refusals: this device's, and those of devices that it may have warned. |
| Bug 12910: `not_agreed` for a team after a witness's later warning | The judge was wrong, but the excuse is not yet as strict as it can be | The record bears the cause out: the witness lost its log after a complete meeting, opened its gap, and was met three more times. `Agreements::conclude` drops the earlier agreement, and the refusals ended at the next meeting with another witness, 0.2 s later. No promise forbids that. But the excuse does not ask that the witness which warned is the one that made the answer due, nor that its later meeting may have been whole. The product keeps other witnesses' agreements, and keeps a whole one beside a cut one. Two doctored stories pass that should fail: a sound second witness has also agreed, and the later meeting is cut. A trial with both conditions fails both stories and passes both records. Had the records' answers about teams been refusals, this excuse would cover 1,865 of 3,724, and the trial 675. It excuses no wrong answer, but could hide a needless refusal, against promise 11. |
