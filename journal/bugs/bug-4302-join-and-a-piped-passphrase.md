# Bug 4302: `join` ended a daemon whose passphrase came by a pipe

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

The guard of bug 2757 asked only whether the passphrase's path exists. A pipe gives its text once, so the restart failed. The guard now demands a regular file, and `join` refuses before it erases anything.

Test: `test_nor_one_whose_passphrase_came_by_a_pipe`. It costs that refusal also with a named pipe that would be fed again.

A file with an outdated passphrase passed that guard too. A daemon now tries its text, and again whenever it or the key's file has changed. That costs one decryption in the next `status`. `test_a_daemon_knows_that_its_passphrase_file_is_out_of_date` is unmarked.
