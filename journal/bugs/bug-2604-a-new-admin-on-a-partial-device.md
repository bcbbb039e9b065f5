# Bug 2604: a new admin stops a partial device's answers until its next meeting

**Found by** the history checker, in short runs of 0.2.0. **Open.** A partial device is to answer as a whole one would, or refuse as `not_kept`. The refusal is safe, and one meeting with a witness ends it.

What a partial device keeps is worked out from the admins and devices that it holds (`trust/kept.rs`). A new one adds its subtree, on which no meeting has agreed.

- If its enrollment comes after the last meeting with a witness, the device refuses about every team of that admin as `not_agreed`. A whole device answers, since it has agreed that the subtree was empty.
- If it reaches one side during a meeting, that side's spans grow (`Keeps::review`), and the meeting ends with "some facts could not be reconciled". This cause is inferred from two records, in which the admin was enrolled within 0.15 s of the call.

No fix was tried. To try: a witness that has agreed on an admin's slot without that enrollment has also said that it holds nothing below it.

The marked test of the first case is `test_new_admin_on_a_partial_device`. The second is a race, and has none.
