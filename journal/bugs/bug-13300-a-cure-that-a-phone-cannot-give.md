# Bug 13300: the cure for `unconfirmed` did not say what the witness must keep

Status: fixed.

**Found by** an independent check of the operator's tools. Release 0.3.0 has it too.

A wiped whole depot told its operator to "finish a meeting with a confirmed device outside that branch". Three meetings with such a phone, which had `keep`, changed nothing. That breaks promise 12.

**Cause.** Only a meeting in which everything was compared counts towards confirmation. That is right, since the phone cannot vouch for the subkeys of other scopes. But the refusal, `status`, the console and the manual did not say so.

**Fix.** All four now say that after a wipe, damage or a restore the witness must keep every scope that the device keeps. No answer changes. The finder's script follows the old words, so it still ends with the refusal.

**Test.** `test_unconfirmed_after_a_wipe` in `test_cures.py`.
