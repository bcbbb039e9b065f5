# Bug 2100: a limit on file size killed a command without a word

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

Under `ulimit -f`, `meet` died of SIGXFSZ, which only the daemon ignored. Every command now does, and reports the failed write with its file. It costs nothing.

The test is `FailedSnapshot` in `nothing_lost/test_own_files.py`, in which 0.2.0 dies.
