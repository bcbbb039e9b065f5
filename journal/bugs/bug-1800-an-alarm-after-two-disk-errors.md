# Bug 1800: two disk errors and a power cut raise the alarm

**Found by** [the simulator](../the-last-100000-seeds.md), with the usual caps. It is open, and is what the fix of [bug 1620](bug-1620-an-alarm-after-one-failed-sync.md) left.

A device has no second folder. A sync of its home fails, so it writes the records again, then the label, and syncs once more. One of those steps fails too, and the power is cut before the next save.
The next start finds a label that counts records which are not there. The device then answers nothing and swaps only revocations, until `declare-current --handed-in-again`.

Prints showed this in seven seeds. In three, the second write of the records failed, and the label was written all the same. In four, the label's write or the second sync failed.
In 1800088285 the device has a second folder, but a kill had stopped the write there. In 1800015849 it went on to a complete meeting before the power cut.

It breaks line 10 of [the contract](../../docs/promises.md). No judge saw a wrong yes, or the loss of an acknowledged fact.
To leave the label unwritten brings back [bug 1031](bug-1031-a-disk-that-loses-all-but-the-label.md), a wrong yes. To ask the log instead needs more than a count, as in [bug 992](bug-992-an-alarm-for-a-stored-record.md).

The marked test is `two_disk_errors_and_a_power_cut_raise_no_alarm`.
