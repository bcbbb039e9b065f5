# Bug 12559: a new device is only partly stale after its one witness is cut off

Status: open (cost). In 1 of 100 short runs of the history checker, a new device learnt during its first meeting that its witness was cut off. Its status then had `witness_untrusted` under `partly_stale`, and no `stale`. The record shows no yes. The suite can fail by chance for it.

**Found by** repeating `test_the_promises_hold` at a load of about 60, on the code that ended the work on speed. The complaint was "a new device answers on the word of a witness that has fallen", for that status.

**Cause.** Not traced. The judge takes a status without `stale` for an answer. Either it or the status may be wrong, and it is not known whether release 0.3.0 has it.

**Test.** None that shows it at will.
