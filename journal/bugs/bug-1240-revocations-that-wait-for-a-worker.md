# Bug 1240: revocations that waited for a worker were dropped

Status: fixed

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

## The rest

The argument above was wrong: the device has those bytes, and can look. They are already held, so keeping them a moment longer undoes no bound.

- A meeting that is cut for its memory keeps what is still packed. A worker, or else the end of the session, unpacks it a batch at a time and commits only the revocations of trusted keys. The same goes for messages that were decrypted and not handled yet.
- If a read fails while facts are unpacked, the device ends its earlier agreements, and answers again after its next meeting. No peer can bring that about.

The marked test has lost its mark, and `no_earlier_agreement_answers_once_a_failed_read_has_dropped_what_arrived` is new.

**Cost.** That work waits for no turn, since the meeting's account is closed. It is at most `held_bytes` for each cut. Bytes that the device never decrypts, and a long message of which only some pieces have come, count as a link that was cut a moment sooner.
