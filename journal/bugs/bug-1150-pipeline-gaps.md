# Bug 1150: four gaps in the first pipeline

Status: fixed

All came with [the receiving pipeline](../decisions/receiving-pipeline.md), and none was released.

| what went wrong | how it was found | the fix | its test |
| --- | --- | --- | --- |
| If the store could not be read during a batch's check, its revocations were dropped. Before, the home kept them. None had been acknowledged | By deleting the function that the pipeline had replaced, which had that rule | The check itself keeps them, for every caller | `revocations_are_kept_if_the_disk_fails_while_they_are_checked` |
| After a worker had committed the peer's own revocation, `Session::is_admitted` stayed true until the session's next call. Nothing was sent meanwhile | The simulator, in about one seed of 400 | It also asks the pipeline which keys it has just revoked | `a_peer_is_not_admitted_once_the_worker_has_committed_its_revocation` |
| A revocation was stored although its key had been cut off since the check, so it passed by the bounds on orphans | The simulator, in about one seed of 800 | A commit searches again if a member has been revoked since | `a_revocation_whose_key_is_cut_off_between_its_check_and_its_commit_is_not_stored` |
| A driver spun until its timeout if the meeting was cut for its memory. The pipeline had a result, which an ended meeting never takes | By reading, and in a profile of a crowd | An ended meeting has no results | `a_meeting_that_is_cut_for_its_memory_ends_though_the_link_stays_up` |

The simulator runs no `Driver`, so it could not find the last.
