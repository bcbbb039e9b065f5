# An independent check of the faster meeting

It covered [the receiving pipeline](../decisions/receiving-pipeline.md), [the early reading](../decisions/reading-early.md), [bursts of revocations](../decisions/many-revocations.md) and [the sender](../decisions/sending-a-backlog.md), on a busy machine.

## What broke

- Revocations that waited for a worker could be dropped: [bug 1240](../bugs/bug-1240-revocations-that-wait-for-a-worker.md).
- A link that turned slow after the opening carried nothing: [bug 1241](../bugs/bug-1241-a-quick-opening-and-a-slow-link.md).
- Honest subtrees waited for a flood: [bug 1242](../bugs/bug-1242-a-flood-in-an-honest-span.md).
- Announced revocations went to a worker even if all were known, as they nearly always are. So every meeting started a thread, and waited for it. Known ones are now dropped first.

## What held

| trial | result |
| --- | --- |
| Six daemons, two of them of the last release, in four meetings at once for 50 s, while 3,400 rosters and 160 revocations were signed. Five had syncs of 25 ms. Links were cut at random bytes, and a new daemon was killed just after 78 complete meetings | 369 complete meetings, in every pair of roles. After each, both sides held all revocations that either had before, and at least as many facts. About 4,000 questions about revoked keys got no yes. No link hung |
| A recorded announcement with one bit flipped, whole or cut short, on 200 connections at once, three times | Its revocation was not taken. At most 99 threads and 10 MiB were seen, and 2 threads afterwards. An honest meeting beside them took 0.13 s |
| Eight phones that met one root through the Python bindings, while it revoked 358 keys | 1,464 complete meetings and 294 cut on purpose. None hung, and each complete one had brought the last five revocations |
| Five thieves with 1,500 or 5,000 revocations in one of 25 regions, with a full list. The target is older than the junk | 0.7 round trips. It kept a place in the list, and had the latest date. A sixth thief was not tried |
| A search of 24 trials each for floods against honest facts and the allowance, at 20 Mbit/s | 0.21 s, and 71%. That is weak evidence |

## What is left

- **A target that is younger than the junk,** below one of those thieves, takes 13 to 22 round trips. The limit is 60.
- **200 callers with 400 new facts each overrun the default budget.** In one process, 157 were cut for memory, and 165 without workers. With 30 callers of 4,000 facts it was 4 and none, though the workers took 40% more facts. Single runs of 6 s.
- Only read, not tried: a peer that acknowledges early to fake a fast link. The window's cap, the cap on groups in flight and the budget bound what it holds. The timing of the early reading was not measured.

## Does anything simpler do?

No message or file was added. We found nothing simpler for the workers' turns or the held messages. The larger first window is the weakest part: it is a bet, and has bred one bug.
