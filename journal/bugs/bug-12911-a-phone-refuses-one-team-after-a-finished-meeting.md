# Bug 12911: a phone refuses one team just after a finished meeting

Status: open (cost). In 1 of 100 short runs of the history checker, a device with `keep` refused the roster of one team of another scope as `not_agreed`, just after a finished meeting with a whole witness. No answer was wrong. The suite can fail by chance for it.

**Found by** repeating `test_they_hold_for_new_and_partial_devices` at a load of about 230.

**Cause.** Not traced. The witness had got a new disk seven seconds before, and received that team's roster in force only in this meeting. It then refused some questions as `not_agreed` itself. Either the product or the judge may be wrong, and it is not known whether earlier code has it.

**Test.** None that shows it at will.
