# Bug 1803: a list of full subtrees widens until it is not sent

Status: fixed

**Found by** [the simulator](../checks/the-last-100000-seeds.md): seed 1800040883. **Fixed.** It could not happen with the usual caps.

With `left_out` at 1, a device declines facts below two roots at once. Its list of full subtrees overflows, and widens to the whole network. In an `Ack` that would mean a full disk, so `acknowledge` leaves it out.
The peer hears that the facts were declined, but not where. It reports the meeting as partial, and omits one unsettled subtree. That breaks line 2 of [the contract](../../docs/promises.md).

A list widens that far only if no two of its entries share a root. The usual cap is 60, and a network has at most 17 roots. The seed passes with the cap at 2, 3 or 60.

The marked test is `facts_that_are_declined_below_two_roots_are_reported_as_unsettled`.

## The fix

The list in an `Ack` has at least one place for each root, and the test has lost its mark. With the usual caps nothing changes.
