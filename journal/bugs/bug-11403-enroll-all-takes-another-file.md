# Bug 11403: `enroll-all` enrolled a file that no row named, as an admin

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

The row `ana` had the role `admin`, and her request had not come. The folder held `ana.perez`, a volunteer's request. That key became the admin.

**Cause.** Whatever followed the last dot of a file's name counted as an extension.

**Fix.** Only `txt`, `png`, `jpg`, `jpeg` and `request` do. The plan names each file ([bug 11404](bug-11404-enroll-all-signs-an-unseen-label.md)).

**Cost.** A row must give the whole name of a file with another extension. Otherwise the row is left out, and the file is named as not in the sheet.

**Test.** `test_only_the_files_that_the_rows_name` in `nothing_unasked/test_open_questions.py`.
