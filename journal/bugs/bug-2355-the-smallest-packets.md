# Bug 2355: a radio with packets of 36 bytes sends nothing for a key with two enrollments

**Found by** an independent check of the radio's corrections, on real daemons. **Open.** The fix of bug 2351 bred it. Release 0.2.0 sends nothing at all on such a radio.

The whole form now goes first. With `kiss_max_bytes = 36` it would need over 255 pieces, so the first sending is empty, and the timer stops.

No fix was tried. To try: have `forms_to_repeat` keep the best form if the whole one cannot be cut. It has no test yet.
