# Bug 871: a kill in maintenance makes a device with one disk catch up again

**Found by:** the judge of the contract, as a refusal whose reason is not true (about one seed in 1,000, such as 1003 at the time).

## How it shows
A device with no second disk has a revocation in its home, and is killed in the first write of its next maintenance. It has lost nothing. Yet it then says that it has not caught up, and is no witness until it has met others. No answer is wrong.

## Cause
Probably a torn label: the only file's label is written in place, the simulator's kill may tear any write, and a home with no label counts as lost. That was read from the code, and not confirmed. A real kill does not tear so small a write.
The first guess, that a dying device writes on to its second disk, was wrong: these devices have none.

## Fix
None was tried. Two slots for the label, as the head has, would do.

## Test
`a_kill_that_tears_the_homes_label_costs_no_catching_up` is expected to fail.
