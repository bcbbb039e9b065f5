# Bug 11415: a team's history credited changes to admins who had not made them

Status: fixed.

**Found by** an independent check of the console, on release 0.3.0.

On a device that held only some versions, an admin who had removed one member was said to have added four.

**Cause.** Each roster was compared with the next lower one that was held.

**Fix.** A roster is compared only with the version just below it. Without that, the history says that the changes are not known, and gives the whole list as `listed`.

**Cost.** An admin who skips a version number gets no list of changes for that roster either.

**Test.** `History` in `honest_refusals/test_whole_lists.py`.
