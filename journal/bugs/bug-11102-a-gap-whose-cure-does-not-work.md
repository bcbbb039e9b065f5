# Bug 11102: the gap outlasted its cure after a restart, or after an import of several parts

Status: fixed.

**Found by** an independent check of the store, in two forms on real daemons. The gap's first design bred both.

A device with a full disk met one peer twice, and restarted in between. Or an import of 2.8 MB failed on a full disk, and was repeated. In both cases all teams stayed refused for a period, although the device had everything.

**Cause.** An entry that was pushed out of the list opened a cause that only time ends. Whether a carrier covered an entry was not saved. An import with over 64 parts also used up the gap's places.

**Fix.** Each entry saves its cause, and opens that one when it is pushed out. The parts of imports have 4,096 places of their own.

**Test.** The first two tests of `meetings/same_facts/no_room/causes.rs`.

**Cost.** About one byte for each entry in the file, and 33 for each cause. It adds no refusal.
