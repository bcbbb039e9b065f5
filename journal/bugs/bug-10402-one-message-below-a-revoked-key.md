# Bug 10402: one message of facts below a revoked key can leave after the revocation

Status: open (cost). **A few cut-off facts are still sent.** A device that learns of a revocation in a meeting may have packed a message of facts below that key just before. It still sends that message, of up to about 2 KB in the cases seen. No answer changes.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in about one seed of 10,000 of the simulator. Only the design's judge fails them. It breaks the manual's claim that nothing below a revoked key is sent.

**Cause,** shown by prints in three seeds. The message is packed while the revocation is still with the session's worker. The revocation is committed in the next call, and the message is handed to the link in the call after that. In each, the peer was the one that had brought the revocation.

By the code, `Meeting::prepare` packs the reply to the announcement, and then handles the peer's `Latest`, which goes to the worker. The reply is held back until that commit has ended. It has since shown in about one seed of 4,000, once with a revocation that probably came from another meeting.

Nothing was built. Packing the message again would have to undo what the outbox has noted as sent. Sending it at once would only hide it from the judge. Taking `Latest` first would break the order in which the reply and the peer's other messages are handled, and another thread can always commit between the packing and the sending.

**Test.** `a_message_that_was_packed_before_a_revocation_is_not_sent_after_it` in the simulator's `found/meetings.rs` is marked.
