# Bug 1240: revocations that waited for a worker were dropped

Status: open (wrong yes). A revocation that is not unpacked yet is dropped if the meeting is cut for its memory, or reads go on failing.

[An independent check](../checks/meeting-speed-checked.md) found both cases. They came with [the receiving pipeline](../decisions/receiving-pipeline.md), and neither was released.
Nothing had been acknowledged. But the revocation had arrived, and the device went on saying yes on its earlier agreements.

| what went wrong | the fix | its test |
| --- | --- | --- |
| A meeting that was cut for its memory dropped the announced revocations. A caller shares its memory with all strangers until it is admitted, so anyone could bring that about | Pushed revocations outlast the pipeline, and a worker commits them before it stops. They are about 64 KiB at most | `an_announced_revocation_is_committed_although_strangers_take_the_meetings_memory` |
| After a failed commit, the home got the revocations of the batches that waited. One that another thread was unpacking or checking was in no list | Once the disk has failed, each job that ends does the same | `revocations_are_kept_if_the_commit_ahead_of_them_fails_while_they_are_checked` |
| A meeting that was cut for its memory dropped the revocations among ordinary facts | Those that are unpacked join the pushed ones. They are at most `unpacked_bytes` | `an_unpacked_revocation_is_committed_although_the_meeting_is_cut_for_its_memory` |
| A failed commit dropped the messages that were not unpacked yet | They are still unpacked, a batch at a time, and the home gets their revocations | `revocations_are_kept_if_the_commit_ahead_of_them_fails_before_they_are_unpacked` |

**Partly fixed.** Bytes that cannot be unpacked are still dropped: if the meeting is cut for its memory, or if the reads fail that unpacking needs. To keep them would undo the bound on memory, and any thief could set off a refusal by having itself cut.
`a_revocation_that_is_still_packed_…` is marked. The device has seen no revocation in them, so that is a link that was cut a moment sooner ([bug 78](bug-78-a-cut-meeting.md)).
