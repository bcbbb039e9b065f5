# Bug 13352: `enroll-all --welcomes` did not sync its files

Status: fixed.

**Found by** an independent check of the operator's tools.

The command said that it had written the welcomes. A stick that was pulled out then could be empty. Running the command again writes them anew.

**Cause.** It synced neither the files nor their folder.

**Fix.** It syncs each file, the folder and the folder's parent. As for an export, a file system that cannot sync a folder is no error.

**Cost.** One sync for each welcome, which was not measured on a real stick.

**Test.** `test_the_welcomes_outlast_pulling_the_stick_out`.
