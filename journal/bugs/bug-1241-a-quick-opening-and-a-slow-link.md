# Bug 1241: after a quick opening, a slow link carried nothing

Status: fixed

[An independent check](../checks/meeting-speed-checked.md) found it. It was not released.

An opening of under 12 ms makes [the first window](../decisions/sending-a-backlog.md) 64 KiB, and so made the first message 16 KiB. A cut loses the message that is under way.
A link that passes a short burst and then 30 kbit/s carries 11 KB in three seconds. So such meetings moved no fact, however many there were.

**No message is now longer than all before it,** and the first is 2.8 KB again. The window stays, and the short messages leave in one write. Written one by one, they cost a meeting of 300 facts 8 syncs instead of 6.
Deleting the larger window would be simpler, but costs every ordinary meeting on a fast link several commits.

The test is `a_link_that_opens_quickly_and_then_crawls_still_carries_facts`.
