# Bug 12908: a second folder that was made anew never got a phone's wait

Status: fixed.

**Found by** an independent check of the fix of bug 10801, which had left this. Release 0.3.0 gives the same yes.

**How it showed.** A phone met a depot of release 0.2.0 that held a removal. It lost its second folder, ran with a new one, and was then wiped. It allowed the removed member.

**Cause.** The wait was written to the folders only when it changed.

**Fix.** A start at which the two folders' markers differ has maintenance save the waits and the gap again. A first version did so only for a folder without a marker. A further check showed the same yes after the second folder was put back from a backup.

**Test.** `a_second_folder_that_is_made_anew_or_put_back_gets_the_wait`.

**Cost.** One write after such a start. A kill before that write, and then a wipe, still loses the wait.
