# Bug 2352: a sender that holds only one enrollment never sends the whole form

Status: fixed

**Found by** [an independent check of the radio](../checks/check-of-radio-and-crowds.md). **Fixed.** Release 0.2.0 has it too.

The sender held only a tablet's second enrollment, and the hearer only its first. All 12 frames arrived, and the hearer went on trusting the tablet. `forms_to_repeat` goes by the enrollments that the sender holds.

**Fix.** The sender cannot know, so the fifth and the ninth of every revocation's twelve sendings go whole, after about 25 and 400 turns. The first ones stay short, so no news waits for that.

**Tests.** `a_sender_that_knows_only_the_second_sponsor_…`, and `so_it_does_over_a_radio_that_…`. Four tests that counted datagrams now count the pieces apart, and keep their bounds for the rest.

**Cost.** With packets of 256 bytes, a team admin's revocation takes 1,530 bytes in all instead of 1,272, in the same 12 turns. With 124 bytes it takes 18 turns. Neighbours that repeat the short form can still silence those two sendings, and send their own.

What is left after a restart is [bug 3442](bug-3442-never-whole-after-a-restart.md).
