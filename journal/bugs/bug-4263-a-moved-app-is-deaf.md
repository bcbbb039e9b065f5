# Bug 4263: an app that had moved could not read datagrams until it met its sponsor

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

`open_invited` began without the members' secret, which the program keeps through a move. The app holds it in its credentials and the folder does not, so `open_invited` now takes the `old_credentials`, and the workflow gives them. An app that does not is as deaf as before.

Test: `test_a_device_that_has_moved_still_hears_datagrams`.
