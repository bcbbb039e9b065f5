# Bug 11212: a move of the second copy keeps only one folder's names of rosters

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons.

A restore brought back the pointer to a former folder, whose file of names then replaced the present one. In another run, a move after a wipe kept the file that an earlier, failed move had left. Each time the device allowed a removed member.

**Cause.** The move chose one whole file, by its head.

**Fix.** The move keeps the head as before, and the names of both files. A hole in either stays, unless it is that of a folder which is out of use. Of the lists of awaited facts and of the gap, the move takes the one that was written later.

**Tests.** The first two in `stamps/moving_names.rs`. The choice of the later list has no test, and goes by the files' times, so a clock that was set back can defeat it.

**Cost.** A move reads both files. No refusal is added for a store that has lost nothing.
