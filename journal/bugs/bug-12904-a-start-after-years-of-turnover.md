# Bug 12904: after years of turnover, each start stalls `status` and meetings

Status: open (stall). After thousands of devices have been retired, a device needs a while after each start to list their old revocations. Until then `status` and `export --urgent` wait, and short meetings that follow a change do not finish. With 20,000 retired devices that took 4 s at 3 million facts, and 46 s at 30 million. Revocations still cross, and questions are answered.

**Found by** [an independent check at 30 million facts](../results/thirty-million.md). Release 0.3.0 has it too.

**Cause.** The list of unattached revocations is made anew after each start, as in [bug 299](bug-299-a-meeting-waits-while-orphans-are-listed.md). It also keeps an idle daemon at 90 MiB there.

**Tried.** Nothing yet. The list would have to be kept on disk, or follow from the index.

**Test.** `thieves/revocations_cross/carried/retired.rs` is marked. It counts the reads for what `status` shows, where 500 tablets have each revoked four subkeys. It does not cover the short meetings.

| the tablets are | reads just after a start | reads after maintenance |
| --- | --- | --- |
| in use | 20 | 8 |
| retired | 41,870 | 12,568 |
