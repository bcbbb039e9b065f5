# Bug 11407: `revoke-all` did not mention a second column of keys

Status: fixed.

**Found by** an independent check that tried other systems' bug reports on release 0.3.0.

A sheet `name,key,key 2` had four keys. The command revoked two, and exited with 0.

**Cause.** It never looked at the columns that it does not read.

**Fix.** It names them. A key in one of them is a mistake, if it has all 64 digits, or 16 or more that begin a key which is known here, and no row names it. So serial numbers pass. The columns that `list` writes are exempt, since they name sponsors, and a thief could put a key into a label to stop the command.

**Cost.** An organisation's own column of other keys, such as replacements, must be deleted first.

**Test.** `test_a_second_column_of_keys` and `test_all_else_that_is_not_read_is_named` in `nothing_unasked/test_unread_rows.py`.
