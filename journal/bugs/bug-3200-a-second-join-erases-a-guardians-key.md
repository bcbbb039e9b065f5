# Bug 3200: a second `join` erased a guardian's key with no question

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

Ana's key was named as an admin's guardian before she joined. She scanned a wrong invitation, and then the right one, which erased that key unasked. When the admin was stolen, her team could not revoke her.

A key that had never been enrolled was taken to be worth nothing. But nothing on the device shows who has named it. That exception is gone, so every erasure asks, with the line about guardians.

Test: `test_a_second_join_asks_since_the_key_may_be_a_guardians`.

Cost: a script that answers a second invitation needs `--yes`, as the manual has always said of erasing a key. Tests that did so now give it.
