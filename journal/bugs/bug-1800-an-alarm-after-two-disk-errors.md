# Bug 1800: two disk errors and a power cut raise the alarm

Status: open (stop). If two syncs of the disk fail and the power is then cut while over 46 revocations, or a peer's unread announcement, are being written, the device raises the alarm and answers nothing. Import the revocations again, and run `declare-current --handed-in-again`.

**Found by** [the simulator](../checks/the-last-100000-seeds.md), with the usual caps. **Partly fixed.** It is what the fix of [bug 1620](bug-1620-an-alarm-after-one-failed-sync.md) left.

A device has no second folder. A sync of its home fails, so it writes the records again, then the label, and syncs once more. One of those steps fails too, and the power is cut before the next save.
The next start finds a label that counts records which are not there. The device then answers nothing and swaps only revocations, until `declare-current --handed-in-again`.

Prints showed this in seven seeds. In three, the second write of the records failed, and the label was written all the same. In four, the label's write or the second sync failed.
In 1800088285 the device has a second folder, but a kill had stopped the write there. In 1800015849 it went on to a complete meeting before the power cut.

It breaks line 10 of [the contract](../../docs/promises.md). No judge saw a wrong yes, or the loss of an acknowledged fact.
To leave the label unwritten brings back [bug 1031](bug-1031-a-disk-that-loses-all-but-the-label.md), a wrong yes. To ask the log instead needs more than a count, as in [bug 992](bug-992-an-alarm-for-a-stored-record.md).

## Fix

After a failed sync the names of the new records' keys go behind the label, in the same write of one sector. While they are intact, the label does not need those records. A start doubts those keys, until it has their revocations from the home, the log or any peer. All other answers go on. The next save that works clears the names.

It costs no sync. Release 0.2.0 does not read that part of the sector, and raises the alarm as before. At first it forgot the revocation, which was [bug 4440](bug-4440-names-that-no-label-asks-for.md).

The tests are `nor_do_they_need_the_operators_word` and `two_disk_errors_and_a_power_cut_raise_no_alarm`. It was also run on a real daemon, with strace failing the syncs.

**What is left.** The sector has room for 46 names. Beyond those, or if a record is a packed announcement, the label counts them as before. The marked test is `nor_do_more_than_a_label_can_name`.
