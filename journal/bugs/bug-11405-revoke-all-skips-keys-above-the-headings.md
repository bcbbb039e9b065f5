# Bug 11405: `revoke-all` skipped keys above the headings

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

Two lost keys were pasted at the top of a sheet with the columns `key,note`. The command revoked the others, exited with 0, and did not mention them.

**Cause.** The reader took a row of one filled cell above the headings for a title, and only `enroll-all` said that there was one.

**Fix.** The reader returns every cell that it has not read. Both commands name those rows and columns, also in JSON. In `revoke-all`, 16 or more hex digits above the first row that is read are a mistake, unless a row names that key.

**Cost.** A title with a serial number of 16 or more digits must be deleted.

**Test.** `test_keys_above_the_headings` in `nothing_unasked/test_unread_rows.py`.
