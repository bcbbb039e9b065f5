# Bug 2352: a sender that holds only one enrollment never sends the whole form

**Found by** [an independent check of the radio](../check-of-radio-and-crowds.md). **Open.** Release 0.2.0 has it too.

The sender held only a tablet's second enrollment, and the hearer only its first. All 12 frames arrived, and the hearer went on trusting the tablet. `forms_to_repeat` goes by the enrollments that the sender holds.

No fix was tried. The sender cannot know, so some repeats of every revocation would have to go whole: at least 235 bytes for 106, and more turns on a small radio.

Marked test: `a_sender_that_knows_only_the_second_sponsor_reaches_a_hearer_that_knows_only_the_first`.
