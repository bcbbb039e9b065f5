# Bug 68: five checks were wrong or in doubt

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Each had raised an alarm that was put down to the check, and left. A sixth turned up in the strict check.

## Cause
| check | what was traced | |
| --- | --- | --- |
| the simulator's `Durable`, seed 61181286 | In the seed's trace a device is sent a key's revocation, dies in that call, and cannot be read after its start. The fact that it then lacks is by that key. The simulator had worked out what a compaction may drop from the revocations that it had seen | the check's mistake |
| `judge/reasons.py`, on `revocation_declined` | It allowed only a key above the one that is asked about. `untrusted_witness` also names a key above the witness, whose word then no longer counts. The run's record is gone, so this was read from the code and played as a history by hand | the check's mistake |
| cursors after a late conversion | Played on real processes: with 3 MB free a conversion was put off twice, and a cursor outlived that restart. The next start had room, packed the log, and gave `unknown_cursor`. The field guide says that a conversion ends cursors, and the recorder expected that only at the first start | the recorder's mistake |
| the flood search's `bytes-taken`, 350% | The stolen admin's own coordinator enrolls it again for the whole region. It took 88% of a region's allowance, and the judge held it to a team's | the check's mistake |
| `droppable` in `judge/durability.py` | **Not traced: the record is gone.** The judge excuses no fact that no client has read, such as a notice whose reply was lost. Such facts occur (1 of 114,681 in two runs), but the alarm did not come again | [the check's mistake, as far as can be told](#facts-that-no-client-has-read) |
| the strict check's B15 | A device that follows a handover signed a copy by itself after its last meeting, and 40 ms later the recorder destroyed its disk. B15 does not count the only copy on such a disk | the check's mistake |

## Fix
See the next table, and the last two sections.

## Tests that were replaced
| where | it now allows | it still refuses |
| --- | --- | --- |
| `checks/observer.rs` | After a compaction of a store that could not be read, what may go is worked out again with the facts that it turns out to hold | the loss of a live fact, of a revocation, or of a pending fact's chain: the rule is the same function |
| `judge/reasons.py` | a key on the chain of a peer that may have been its witness within the period | any other key, a witness from before the period, and a disk that never was tight |
| `record/device.py` | No old cursor is tried at the one start whose log ends a conversion that it had put off | the end of a cursor at any other start |
| `search/shape.rs` | a region's allowance, on a device that holds that enrollment by the admin's own coordinator | more than a team's otherwise |
| `strict_check.py` | the loss of a fact that the device signed itself, and that first showed in a listing, after the start of its last complete meeting before its disk was destroyed | the loss of any fact that reached another device, or was destroyed by a flipped bit. The same record's other B15 alarm, which is bug 6, still stands |
| `judge/freshness.py` | In a mixed fleet, a process of the earlier release may answer though it knows itself to be cut off. That release has bug 19, and the check is new with its fix | the same of every process of the new release |

## Test
- `open_seeds::a_compaction_may_drop_what_an_unseen_revocation_has_cut_off`. A later change to the sources can change that seed's story.
- `test_limits.py`: `test_a_declined_revocation_is_a_true_reason_if_it_is_on_the_chain_of_a_recent_witness`, with three doctored histories.
- `floods::the_worst_flood_takes_no_more_than_its_allowance`, and `an_admin_has_a_regions_allowance_only_once_its_own_coordinator_has_enrolled_it_so`.
- The changes to the recorder and the strict check have no test of their own. The first was tried on the log of the run above, and the second by judging the same record again.

## What it cost
Nothing in the program.

## The independent check
The fault that each check should catch was planted, where that could be done. Two were too wide, and have been narrowed. A second check read the narrowing and ran its tests, and found no fault.

| where | what was tried | verdict |
| --- | --- | --- |
| `strict_check.py` | Eight histories, written by hand, in `test_last_copies.py` | **Too wide.** It also excused a new roster, an acknowledged fact that a listing showed first, a revocation, and a fact in the backup that was put back. It now excuses only a copy of another of the device's facts, which nobody asked for and no such backup held |
| `judge/reasons.py` | A refusal that blames a key which nobody has revoked, in `test_limits.py` | **Too wide.** It passed for any key on those chains. There must now be a revocation of that key, or a request for one |
| `checks/observer.rs` | A live roster, a live enrollment and a revocation were each hidden after an unseen compaction, in seed 61181286 | All three are caught. In 600 seeds, 52 of 60 that lost an enrollment so failed. Of the other eight, three were looked at, and that device's files had been damaged too |
| `judge/freshness.py` | `test_witnesses.py` has a process of the new release answer when it is cut off | caught |
| `search/shape.rs`, `record/device.py` | read, and the first one's tests were run | no wider than the table above says |

## Two more, from the check at `cca8ac9`
| where | what was wrong | it now allows | it still refuses |
| --- | --- | --- | --- |
| `judge/rules.py`, `next_version` | It asked the earlier release to skip cut-off versions, which is new with bug 31. All five alarms were about processes of that release | of the earlier release, exactly the version that the judge asked for at `d65c0dc` | any other version, of either release |
| `drills/rewrites.py` | It asked for one file of the log after a conversion. What is signed afterwards begins a second, just where the first ends | a second file if the drill signed after the conversion, and the log has grown by less than a tenth | an old file, a third, or a second in any other case. `test_drills.py` has each |

An independent check of these two:

| where | what was tried | verdict |
| --- | --- | --- |
| `next_version` | It was held against the function of `d65c0dc` on 100,000 random sets of live, cut-off and missing rosters. The flag is the one that picks the program | For the earlier release they never differ, and the new release gets no slack |
| `drills/rewrites.py` | Two histories, written by hand | **Too wide.** A log grows by 1 to 3%, so a stray file of some 700 kB passed as the second. And since the drill took format 13, a log in one file could have any size. The second file must now begin one place after the end of the first, and no log may grow by a tenth. `test_drills.py` has both. |

A third check, of that narrowing, found it as strict as it should be. Each of the 15 stores of a real run was given in turn a stray file, a further file that joins on, an old file, and a log that had grown by 11%. All 60 were caught, and so was the one real second file when it was said not to join on.
On a real store, a planted file joined on only at exactly one place after the end. The real logs had grown by 1.2 to 1.9%.

## Facts that no client has read

The alarm of `droppable` has not come again, so its cause is inferred. Two honest histories, written by hand, raise it with the old judge. In one a device is killed before anyone has read what it signed, is revoked, and a peer compacts that fact away. In the other the unread fact is a revocation, and what it cuts off is compacted away.

`judge/unread.py` now works out which requests may have signed such a fact: those that got no reply, or owed a notice that nobody read, just before it first showed in their device's listing.

| `droppable` now allows | it still refuses |
| --- | --- |
| An unread fact to go, if such a request's signer is revoked or cut off. After a request to revoke, that key must stay revoked | The loss of one whose signer stands, or that no request explains |
| What lies below a key that such a request named to go, while the unread fact is held | The same below any other key, or if that fact has gone too |

`test_unread.py` has each. The alarm can still come if the signer's disk is destroyed before its next listing. It says how many of the lost facts no client has read.

## What a damaged peer brought

A `full` run at `c86000c` broke "only accepted facts are sent" three times. A device had met a peer just before it was killed and a file of its log was deleted. The repair kept what that meeting had brought, as pending, and those facts arrived when their `via` came back.
The judge allows for that, but only for what the peer's listings show, and this peer was running on a damaged disk, whose listings do not count. That was the check's mistake.

If the peer has no listing after the meeting, `taken_unseen` in `judge/travel.py` now takes all that it showed in that run, what its device listed next, and, if it was damaged, what it listed before. It still refuses a fact that no such peer had, and any without a meeting.
`test_stranded.py` has each, and its honest story raised the alarm before. The record now passes.

## The judge that did not end

At `4874793` the judge of `plain` had no result after 15 minutes. That record is gone. On a new one the judge of `c86000c` took eight minutes, and raised 123 false alarms, which the mend of [bug 76](bug-76-judges-and-pending-notices.md) ends.
It was no loop: the judge's one fixed point took six rounds. But after repairs and restores up to 338 notices may have been waiting in one run. The judge worked out every audit's counts once for each, and listed 25 million states for the answers.

Bug 76's mend tries those one at a time, but searched for an audit's notices among all sets that differ by three from none or all. The record had audits with 40 in doubt, which is 21,000 sets, and the true one need not be among them.
Now the audit's own counts pick the set (`audited_trust`), so any set is found, and counts that no set explains are still an alarm. The same record takes under two minutes of one core.
`test_audits.py` has thirty notices in doubt. Before, its honest audits took 9,053 tries each without a fit.

The recorder also looked for words in the log that a put-off conversion no longer writes, so it could have tried an ended cursor again. It has the new words, which no run has needed yet.

## A check of the last three sections

They were read, and their histories and twelve real runs were judged.

| where | verdict |
| --- | --- |
| `unread.py` | As strict for every fact that a client has read, except below a key that an unanswered request named. It may tie an unread fact to the wrong such request, since the record cannot tell. Only a compaction is excused |
| `taken_unseen`, `seen_around` | It needs a meeting with that peer, and still leaves out what either side knew to be cut off. A fact that the peer got only after the meeting can pass, but only as one that may be pending after a repair |
| `audited_trust` | It cannot be too wide: whatever set it picks is of the notices in doubt, and all the counts are then judged against that set |
