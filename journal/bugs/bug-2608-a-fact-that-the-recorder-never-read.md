# Bug 2608: the history checker fails a fact that its recorder never read

**Found by** repeating `test_real_run`: one of 20 runs failed with "nobody signed some of". **Open.**

An admin below a root listed a new fact, and was stopped before the recorder had read it. Its store was then wiped, and no other device had the fact. It was probably a bulletin, which nobody asks for, but the record cannot show that.

No fix was tried. The judge is right not to guess, so the recorder must read what a device has listed before it destroys that store. The marked test is missing, since it is a race.
