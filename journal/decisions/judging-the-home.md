# Judging the home

The history checker and the strict check were written for the spare, and for mixed runs with releases before 0.1.0. On a build with the home and with roster edits they could not pass, and their excuses
hid what the new design must now do. This is an independent check's account of each rule that changed. [The results](../checks/earlier-promise-checks.md) have every run.

## Two kinds of fact that no reply names

**A roster's edit** arrives just before its roster. To allow one unread fact for each roster would have been two lines. But the judge leaves an answer undecided once the device holds a fact that nobody has read, so nearly no wrong answer
would have counted. So the recorder reads each edit back, and the judge requires a request of its author for that team and version, whose members include all that it adds and none that it drops. In a run of 195,000 requests, one fact stayed unread.

**A quiet revocation** is in force, but is no arrival until its key has a live enrollment. The first run gave 101 alarms for two of them. `judge/quiet.py` lets one count if a peer that the device met held it, its key has no live enrollment there,
and the key lies in a subtree that can fill, or among over 64 revoked keys below a revoked one, or the disk was tight in that meeting. That is limit D. Once the key is enrolled it must be listed, so no yes is excused.
A first version let every revocation of every peer be quiet from a run's first tight moment. It was looser, and its judge had not ended after six minutes.

## Excuses that went

| where | it allowed | now |
| --- | --- | --- |
| `second_copy` | a full disk to keep only 256 new revocations twice, and none after a run that died or was damaged | all that it acknowledges |
| `revocations` | a yes for a declined revocation after any harm to the second folder | only after harm to both folders (limit C) |
| `freshness`, `reasons` | any device that had ever been tight to be no witness, and to refuse as `revocation_declined`, once the run had 256 revoked keys | only while it is tight, or in the run after |
| `travel` | an orphan to appear with no meeting, out of the spare | it needs a meeting |
| many checks | whatever releases before 0.1.0 did: no pending notices, orphans or accounts, answers when cut off, facts lost to one flip, doubt after an upgrade | nothing. Processes of 0.1.0 are judged like the others, and get every kind of request |
| `travel` | a refused peer to bring an unknown key's revocation if anyone above its signer was ever revoked | only if the receiver knows that signer to have fallen |

One allowance for 0.1.0 had to come back. It leaves no home in the second folder, so a device that is wiped under it and then upgraded does not take that folder for whole, and doubts its own chain until it has met a witness outside it.
That gave three alarms in a mixed run. The refusal is safe and true.

**One allowance is new.** A recruit's disk filled in the last moment of its first meeting. The report said `complete`, and that the device could not record it, and the device refused as `not_caught_up`. The contract allows that, and 0.1.0 has the same code.
The documents' judge now allows it too, but only with under 1 MiB free and that reason in the report. The report's `witnessed` is still true then, which is not quite so.

**A wrong guess:** that no device signs by itself any more, so that the strict check's one excuse for B15 could go. A device below a leaver still signs its enrollments again under its new chain, and three of those were on a disk that the test then wiped. The excuse stays.

## The contract's judge

| it was looser | now |
| --- | --- |
| After harm to both folders it forgot all that was owed at every later fault, even a kill | Each revocation has its own record of harm, and only harm adds to it |
| One flipped bit in the store counted as the loss of that copy, and as a reason to need an operator | It does not: promise 1 |
| A datagram's `revoked` was no acknowledgement | It is |
| A device that had ever been tight or damaged could give the disk as its reason for good, and no answer was due after meeting it | Only until a run with time and room |
| `unconfirmed` was true after any meeting | The branch is on a peer's chain, or the device has lost something |
| A partial meeting could leave behind the revocation of a trusted key | It may not: promise 9 |

One further rule was tried and withdrawn: that a partial meeting leaves out only subtrees which a thief can fill. Seven meetings broke it. They moved hundreds or thousands of facts under load, most to a wiped device, and said that too much had changed meanwhile, or gave no reason.
The contract promises nothing about those. So they are counted, and may be a tenth of the finished meetings. They were 7 of about 1,000.

It is still looser in two ways. Any loss of a store excuses the need for an operator, though limit C asks for the loss of every copy: whether a device is stuck depends on the others' losses too.
And it takes a device's own word for which subtrees a partial meeting left out.

## The recorder

- **Damage missed the home.** Its files have 10 MB, nearly all zeros. Picked by size they drew most faults away from the log, and a random offset hit nothing. Files are now weighed by what they hold, a fifth of the faults go to the home,
  and the offset is mostly in what it holds, in its end or in its label. In one run 55 of 170 such faults hit it. The strict check aims its flips likewise.
- **The home costs each device 20 MB,** where the spare cost about one. Backups lay on the disk of 400 MB, a dozen of them kept it full after the faults had stopped, and the fleet never settled.
  Backups are now sparse, and a restore is not. The disk's size and the fillings are as they were.
- For the same reason `accept` fails as `disk_full` on an empty disk of 24 MB with the default reserve. The strict check now writes its configuration, with its small reserve, before `accept` and not after.
  Someone else checked these two changes, and found them as strict.
- **The conversion drill** demanded a packed log, but a store of 0.1.0 keeps its log. It now demands the same bytes there, the new format, both files of the home and no spare. Its copy of the template must be declared current, since 0.1.0 has seals.
  That conversion is so short that only 3 of 20 kills came in the middle of it, so the store's own tests of crashes at every write say more.

## The strict check's limits

An alarm is put under a limit by the record alone, never by the scene's name. C: the device lost both folders after it had the revocation, or is behind since such a loss. B: it is new. E: the facts lie below a team's admin whose subtree the meeting left out.
The rule for B and C was too wide at first, and a review narrowed it. No run has needed A, D, F or G, so there is no rule for those, and such an alarm would count as broken.

## Tests that changed

| test | what differs |
| --- | --- |
| `test_flips.FlipsInAnEarlierRelease`, both | removed with the allowance that they tested |
| `test_limits`: `test_any_key_of_a_subtree_that_can_be_full_may_wait_only_after_a_meeting_with_an_earlier_release` | is `test_a_key_of_a_subtree_that_can_be_full_may_not_wait_for_that_alone`, and keeps the half that catches a lie |
| `test_cut_late` | the case of an old process is now the same as the first, and went |
| `test_witnesses`: `…_but_not_of_an_unknown_one` | is `…_but_of_an_unknown_one_only_if_its_signer_has_fallen`, after the fix of bug 314. The lie is now by a signer that stands |
| `test_drills`: `test_a_converted_log_has_a_second_file_only_for_what_was_signed_afterwards` | is `test_a_conversion_ends_with_the_home_in_place_of_the_spare_and_the_same_log` |
| `test_contract` | one honest story has a partial meeting that leaves a trusted key's revocation behind. The contract's judge must now report just that |
