# Bug 11006: a device whose disk was frozen allowed a key whose revocation it had received

Status: fixed.

**Found by** an independent check that followed other systems' bug reports. With the file system frozen, as a backup of a virtual machine does it, a device still said `allowed` 60 s after a carrier had called.

**Cause.** The thread that took the news hung in its first write. A write that fails stops the yes, but one that hangs stopped nothing.

**Fix.** `device/disk_watch.rs` counts the calls that change each disk. While a meeting, a datagram or an import is under way, and a disk has had such a call pending for 10 s with none returning, the one function that says yes refuses as `no_room`.

Timing only the write-ahead log was weighed and dropped. The hang that was seen lay before it, in the removal of the saved agreements, and a revocation can also wait for a lock that another hung writer holds.

**Test.** `no_yes_is_given_while_a_hanging_disk_holds_up_what_arrives`.

**Cost.** Each write reads the clock twice. An honest question is refused only if a disk finishes no write at all for 10 s during a meeting, or for a moment after a phone has slept in the middle of a write.

**What is left.** The device has not yet read the revocation, so it says yes for the first 10 s, and ends no open connection until the disk goes on. One file that hangs while others take writes is not noticed.
