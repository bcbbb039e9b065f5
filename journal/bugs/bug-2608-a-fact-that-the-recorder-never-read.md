# Bug 2608: the history checker fails a fact that its recorder never read

Status: fixed

**Found by** repeating `test_real_run`: one of 20 runs failed with "nobody signed some of". **Fixed**, in the recorder.

An admin below a root listed a new fact, and was stopped before the recorder had read it. Its store was then wiped, and no other device had the fact. It was probably a bulletin, which nobody asks for, but the record cannot show that.

The judge is right not to guess, and is unchanged. A daemon that dies between a listing and the reading of its bulletins now has those facts read from a copy of its folder, before any fault touches it. To delay the kill until the reading ends would have been simpler, but would have changed when faults strike.

`test_recorder.py` stages the race, and fails without the fix. `test_real_run` then passed 9 runs of 9 on a loaded machine, which is too few to prove that a failure of one in 20 has gone.
