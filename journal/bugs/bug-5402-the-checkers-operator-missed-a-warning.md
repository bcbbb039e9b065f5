# Bug 5402: the checker's operator missed a warning, so its fleet never settled

Status: fixed

**Found by** repeating `test_the_promises_hold`, which once waited ten minutes and failed with "never settled". **Fixed.** It was the recorder's mistake.

No meeting is complete while a thief's subtree is full, so the recorder plays an operator who revokes each key that `status` warns of. It read only the coordinator's. That one had been handed the whole flood, was then repaired, and saw no growth to warn of. The standby warned of the thief in all of its 2,620 partial meetings.

While it waits for a device's meeting to finish, the operator now reads that device's warnings too. The load, the faults, the time allowed and the judges are unchanged. Test: `checker/tests/test_heeding.py`. It costs the product nothing.

An independent check read the change. It touches only the wait at the end of a run, and no judge.
