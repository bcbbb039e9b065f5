# Bug 2350: pieces took the short form's place, and a hearer of 0.2.0 lost half the repeats

Status: fixed

**Found by** [an independent check of the radio](../checks/check-of-radio-and-crowds.md). **Fixed.** The fix of bug 2023 bred it.

The root revoked a tablet with two enrollments. Every second repeat was whole, in two pieces, which 0.2.0 ignores. Such a hearer came into range for the last repeat, lost no frame, and went on trusting the tablet.

**Fix.** If only the short form fits one datagram, it goes before the pieces. A neighbour's one sending is then overheard twice, so such a timer needs one more before it leaves out a repeat.

**Tests.** `a_hearer_that_joins_no_pieces_gets_every_repeat_for_a_key_with_two_sponsors` and `one_neighbour_that_sends_both_forms_costs_no_repeat`.

**Cost.** Six more short datagrams for such a key from a lone sender, and a crowd leaves out fewer repeats.
