# Bug 11408: one label made the program's own list "no sheet"

Status: fixed.

**Found by** an independent check that tried other systems' bug reports on release 0.3.0.

A label had the character U+FFFD. `revoke-all` refused the output of `list devices --csv` as not being UTF-8, which it was.

**Cause.** The reader looked for that character in the decoded text.

**Fix.** It asks the decoder whether it met an error.

**Cost.** None.

**Test.** `test_no_label_spoils_the_programs_own_list` in `nothing_unasked/test_unread_rows.py`.
