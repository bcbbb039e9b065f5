# Bug 2013: `fleet` says that a team last signed 57 years ago

Status: fixed

**Found by** an independent check of the operator's tools, on release 0.2.0. **Fixed.**

A consent to a successor has the date 0 on purpose. The tally took that for a date if the team had signed nothing else. It now skips it, for the program, the API and the console alike.

`test_a_consent_is_no_sign_of_life_in_1970`, in `honest_refusals/test_read_rightly.py`, shows it. The fix costs nothing.
