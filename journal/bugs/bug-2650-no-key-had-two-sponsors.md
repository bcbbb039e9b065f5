# Bug 2650: the checkers gave no key two sponsors

Status: fixed

**Found by** work on the enrollment guards, and confirmed by an independent check of the judges. **Fixed.**

To get a second consent, both checkers copied `secret.key` to a new folder and ran `join` there. That works with 0.1.0. Since 0.2.0 the file's last line is the open request, so `join` with another sponsor's invitation makes a fresh key. The scenes `second-sponsor` and `control-notice` thus enrolled two different keys, and passed without testing anything about a second sponsor.

**The strict check** now copies the key without that line, and stops if the consents are not of one key. Both scenes then held. So did a fleet of 45 s with 14 such keys, and one of 90 s with `--phones` and at least 30.

**The history checker** has the same cure in `copy_key`, and its load asserts that both consents are of one key. `test_real_run` passed nine runs with it, and failed the tenth: another client had revoked the key between its two enrollments, and the second was rightly refused. Other clients now learn of a key only after both. `even_if_revoked` was a wrong guess: it is for a rescue's old key.
