# Bug 2711: a second ticket that has lost its prefix is passed over

Status: fixed

**Found by** [a check of plain use](../checks/plain-use-checked.md). **Fixed.**

It was taken for words around the first, so `import` exited 0 with one of two revocations. `ticket::find` now knows such a ticket by its checksum, before or behind the first, and refuses as it does for two whole ones. A rule on long words alone would have refused a message with a key or a link in it.

`test_a_second_ticket_that_has_lost_its_prefix_is_not_passed_over`, in `honest_refusals/test_read_rightly.py`, shows it. It first tried only 16 long words, which was [too few](bug-2723-a-second-ticket-behind-many-keys.md). Text whose checksum is wrong too is no ticket, and is still passed over.
