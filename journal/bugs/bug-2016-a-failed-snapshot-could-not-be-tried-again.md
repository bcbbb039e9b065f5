# Bug 2016: a snapshot that had failed could not be tried again

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A snapshot to a full stick said "free some space and try again". The second try said "the folder is not empty", since the first had left its files.

`Device::snapshot` now removes them, and nothing else. It costs nothing. A snapshot that is killed still leaves its folder to be deleted by hand.

The test is `FailedSnapshot` in `nothing_lost/test_own_files.py`.
