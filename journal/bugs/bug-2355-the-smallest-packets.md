# Bug 2355: a radio with packets of 36 bytes sends nothing for a key with two enrollments

Status: fixed

**Found by** an independent check of the radio's corrections, on real daemons. **Fixed.** The fix of bug 2351 bred it. Release 0.2.0 sends nothing at all on such a radio.

The whole form now goes first. With `kiss_max_bytes = 36` it would need over 255 pieces, so the first sending is empty, and the timer stops.

**Fix.** `forms_to_repeat` cuts both forms first, and keeps the short one if the whole has no pieces.

**Test.** `a_radio_too_small_for_the_whole_revocation_even_in_pieces_sends_the_short_form`.

**Cost.** None. Such a radio still carries no form of over 255 bytes. From 40 bytes on, every form fits.
