# Bug 11406: two ditto marks hid a row from `revoke-all`

Status: fixed.

**Found by** an independent check that tried other systems' bug reports on release 0.3.0.

Two rows of a typed sheet had `"` for a note. The second of those keys stayed trusted, and the command exited with 0. In `enroll-all`, two such marks under `label` made the next row's text a label.

**Cause.** Two stray quotes make one well-formed cell with a line break. The reader refused that only in the columns that it reads, and only after it had trimmed the cell.

**Fix.** A row is a mistake if, without its quotes, it is several lines that each have a whole row's cells. A key on a shorter line is caught as in [bug 11407](bug-11407-a-second-column-of-keys.md).

**Cost.** A true note of several lines is refused if two of its lines have that many separators. The message names the row.

**Test.** `test_rows_between_two_stray_quotes` and `test_and_so_for_enroll_all` in `nothing_unasked/test_unread_rows.py`.
