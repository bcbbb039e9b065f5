# An independent check of the faster meeting

It covered [the receiving pipeline](receiving-pipeline.md), [the early reading](reading-early.md), [bursts of revocations](many-revocations.md) and [the sender](sending-a-backlog.md), on a busy machine.

## What broke

- Revocations that waited for a worker could be dropped: [bug 1240](bugs/bug-1240-revocations-that-wait-for-a-worker.md).
- A link that turned slow after the opening carried nothing: [bug 1241](bugs/bug-1241-a-quick-opening-and-a-slow-link.md).
- Honest subtrees waited for a flood: [bug 1242](bugs/bug-1242-a-flood-in-an-honest-span.md).
- Announced revocations went to a worker even if all were known, as they nearly always are. So every meeting started a thread, and waited for it. Known ones are now dropped first.
