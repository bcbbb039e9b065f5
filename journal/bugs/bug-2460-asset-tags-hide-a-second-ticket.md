# Bug 2460: a list of asset tags hides a second ticket

Status: fixed

**Found by** an independent check [of two corrections](../checks/corrections-of-the-briefing-checked.md). **Fixed.** The fix of [bug 2723](bug-2723-a-second-ticket-behind-many-keys.md) bred it: a build from before it refuses this message. Release 0.2.0 misses the ticket too.

A message has 2,000 tags from `A0000` on, 12 KB in all, then one revocation, and then a second that has lost its prefix. `import` stores the first and exits 0. With 1,000 tags it refuses, as it should.

**Cause.** An `A` before a digit is Base64 for a ticket's version, so each tag costs a try. When the tries run out, `ticket::find` goes on as if there were no second ticket.

**Simplest fix.** Refuse a message whose tries run out. That would also end the silence in the rest of bug 2723.

`test_nor_behind_a_list_of_asset_tags`, in `honest_refusals/test_read_rightly.py`, shows it, and has a control.

## How it ended

A message whose tries run out is refused, with the advice to give just the ticket. That also refuses such a message with only one ticket in it.
