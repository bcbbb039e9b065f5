# Bug 13353: `enroll-all` passed over end dates under three usual headings

Status: fixed.

**Found by** an independent check of the operator's tools.

Under `Last day`, `To` or `Leaving date`, dates did not stop the command. It did name the column as not read, and its question said that an enrollment lasts until its key is revoked.

**Cause.** The list of words lacked them.

**Fix.** Seven such headings count, but only as the whole heading, so that `Issued to` does not. No list can be complete.

**Cost.** A column `To` that means something else must be renamed.

**Test.** `test_further_headings_for_an_end`.
