# Bug 2351: neighbours' short forms silenced the whole one

Status: fixed

**Found by** [an independent check of the radio](../checks/check-of-radio-and-crowds.md). **Fixed.** It was what bug 2023 left beside 0.2.0.

Twelve neighbours of 0.2.0 repeated a deputy's revocation in the short form, so the sender could leave out all its repeats, and never send it whole. A hearer with only the first enrollment went on trusting 3 of 40 keys.

**Fix.** A key with several enrollments goes whole the first time too, which is never left out. The later whole repeats still can be, so beside many such neighbours one lost frame can still cost that hearer the revocation until a meeting.

**Test.** `neighbours_that_repeat_the_short_form_do_not_silence_the_whole`.

**Cost.** Each device sends such a revocation whole once more, also after a restart.
