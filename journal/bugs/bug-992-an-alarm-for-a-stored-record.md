# Bug 992: the alarm is raised for a record that the log has

Status: fixed

**Found by:** [an independent check](../checks/home-check.md), in 3 of 550 runs with a full disk and two harmed files. **Fixed.**

## How it showed

The disk was full. One file of the home was lost or old, and the other was damaged or old before it could be mended. The device then answered nothing, with room and a peer too, until the operator spoke. In the test nothing is lost: the damaged record is in the log.

## Cause

The label counts all records, once the log or the second copy lacks any. A count cannot say which one is missing.

## A first attempt

To count only those that the log lacks, each record would need a number in the file. The label's count has already hidden one loss (see [the home](../decisions/home.md#the-files)).

**The small fix was built and measured.** It counts only the records that have come since the log had all. The home had 100 stored revocations and one that the log lacked. One file was removed, and a bit flipped in the other.

| the flip is in | today | with the small fix |
| --- | --- | --- |
| a stored record | the alarm, needlessly | it answers |
| the record that the log lacks | the alarm | **a yes for the revoked key**, since any of the 100 makes up the count |

## Fix

[The label's extent](bug-3460-three-seeds-that-aim-at-the-home.md) also says how many revocations the log and the second copy had, and where those end in this file. If all the others are found behind that place, there is no alarm. A stored record lies before it, so it makes up for nothing. A file that has lost one forgets the place, since the record is added again at its end.

It costs no sync. Harm to every copy of a record that the log may lack still raises the alarm, which is limit C.

It bred [bug 4441](bug-4441-a-record-added-again-hides-a-loss.md). It also has a cost under limit C. If a stored revocation is lost from the home, the log and the second copy at once, the device catches up and may say yes. The alarm used to stop that, but only while the log lacked some other revocation.

## Test

`harm_to_both_files_of_the_wal_stops_no_answer_if_the_log_has_the_record`. `no_stored_record_of_the_wal_stands_in_for_one_that_the_log_lacks` guards against the small fix.
