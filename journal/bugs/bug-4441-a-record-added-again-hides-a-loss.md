# Bug 4441: a stored record that was added again made up for a lost one

Status: fixed

**Found by** [an independent check](../checks/check-of-the-homes-label.md). **Fixed.** The fix of [bug 992](bug-992-an-alarm-for-a-stored-record.md) bred it.

The log was full. One sync failed at a start, so all the home's records were added again, behind the place where the stored ones end. Later one file was lost. In the other, a stored record and the only copy of a revocation were damaged. The repeat filled the count, and `check` said yes, where `2d3048cc` raises the alarm.

A file now forgets that place if a stored record lies behind it, or is about to. Until the log has all again, harm to a stored record in both files can then raise the alarm.

The test is `a_stored_record_that_was_added_again_makes_up_for_no_lost_one`. The failed sync itself was run on a real daemon.
