# An error or a full list ends in a refusal

## The problem

The safe state needed a further step to succeed. To await a dropped roster, a device had to read its store, find a place in a list, and write that list. Each failure counted as "nothing is missing". Bugs 11100 to 11107 are the forms that were found.

## The rule

Each entry of the list carries the cause that covers it: the peer that brought it, or the hash of its import. Whatever keeps the entry from being named, kept or saved opens the gap with that cause. So the cure is always to meet that peer or to repeat that import.

## The options

These were weighed by reading, and only the chosen ones were built.

| question | rejected | chosen |
| --- | --- | --- |
| The list cannot be saved | Open the gap at once. One failed write would stop all teams on a device that still has the names. | The marker names the causes, which count from the next start. |
| The disk fails in a meeting | Open the gap for every open meeting. One flipped bit on a busy depot would make over 64 causes, and cost a period. | Only for a meeting with facts that have arrived and are not stored. Any other is just cut. |
| An import has many parts | One cause for the whole import. The device is never told where an import ends. | A cause for each part, with places of their own. |
| A failed import is retried in other batches | A cause for each fact. Four of them overflow the marker's name, and then no retry ends the gap. A hash that ignores the order cures only another order. | The batch stays the cause, and its wait lists the declined facts. See [bug 13310](../bugs/bug-13310-a-retry-in-another-batch.md). |
| A subtree is full | Wait for every peer that differs there. Two full devices nearly always differ, so each raise would cost a period. | Wait for a peer that has had a whole sample declined. |
| A thief brings that sample | End the wait when its peer is revoked. That was built first. It let a live thief stop a region after its raise, and gave a wrong yes when an honest carrier was retired. | The wait covers the narrowest subtree that holds the peer and the sample's signers. |
| A witness awaits more than it can name | Report a gap. A thief's rosters would cost every team its witness. | Share the places down the tree, and name a crowded subtree as one missing admin. |

The size of a sample stays a constant. The receiver infers from it that more was held back, so a sender with a smaller cap would cause wrong answers.

## The test

`meetsync_testkit::disk::sweep` fails the nth call of both disks, for every n: one call of any kind, all reads from there on, or all writes. A disk that takes not even a rename can record nothing, which is limit A.
