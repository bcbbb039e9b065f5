# Bug 4302: `join` ended a daemon whose passphrase came by a pipe

**Found by** an independent check of the operator's tools. **Partly fixed.**

The guard of bug 2757 asked only whether the passphrase's path exists. A pipe gives its text once, so the restart failed. The guard now demands a regular file, and `join` refuses before it erases anything.

Test: `test_nor_one_whose_passphrase_came_by_a_pipe`. It costs that refusal also with a named pipe that would be fed again. The guard does not try the file's text, which would make every `status` slow, so by reading a file with an outdated passphrase still ends the daemon, as it would at any start. That has a marked test.
