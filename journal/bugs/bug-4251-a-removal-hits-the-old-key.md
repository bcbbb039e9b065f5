# Bug 4251: `roster remove` by nickname took off only a rescued device's old key

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A member was rescued and put back with `roster add`, so the roster listed both keys. Another admin's nickname still meant the old one. Her `roster remove` exited with 0, and the device stayed allowed.

A nickname follows a rescue only on the rescuer's device. `revoke` allowed for that, and `roster remove` did not. It now fails with 1 if a later key of that device stays listed, and gives the command that takes it off. It still signs the removal, and takes off no key unasked, since a thief can name anyone's key as its next. A key that is given by its digits means only that key. The console and the API take keys, and no nicknames.

Test: `test_a_removal_by_nickname_fails_while_the_new_key_stays_listed`. Cost: one search for later keys for each nickname. Whoever only tidies away an old key by its nickname also gets the 1.
