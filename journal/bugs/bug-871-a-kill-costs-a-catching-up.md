# Bug 871: a kill in maintenance makes a device with one disk catch up again

Status: fixed

**Found by:** the judge of the contract, as a refusal whose reason is not true (about one seed in 1,000, such as 1003 at the time).

## How it shows
A device with no second disk has a revocation in its home, and is killed in the first write of its next maintenance. It has lost nothing. Yet it then says that it has not caught up, and is no witness until it has met others. No answer is wrong.

## Cause
The label is written in place, a write that a kill or an error cuts short leaves only its first bytes, and a lone home with no label counts as lost. One flipped bit did the same, and also lost the label's alarm.
The first guess, that a dying device writes on to its second disk, was wrong: these devices have none.

## Fix
The one write has the label twice, so it spoils one at most. A file whose two differ gets them again at its next save. Two slots that take turns, as the head has, would cost a sync and a counter.
Two such kills in a row, each in the first write of a label, can still cost a catching up.

## Test
`a_kill_that_tears_the_wals_label_costs_no_catching_up`
