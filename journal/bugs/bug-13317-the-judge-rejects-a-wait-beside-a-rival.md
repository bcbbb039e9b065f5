# Bug 13317: the history checker rejected a wait beside a rival, and crashed on a full disk

Status: fixed in the checker. The first half was bred by the fix of [bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md).

**Found by** [the check of release 0.4.0](../checks/check-of-release-0.4.0.md), in which `plain`, `ballast` and `full` failed for these reasons alone.

**The judge** allowed a wait beyond one period only for a roster above the version in force. A lost roster of that very version makes a conflict, so an answer would be wrong. It now allows that wait too, unless the device holds the same signer's same list. The test is `test_so_is_a_rival_of_the_one_in_force_but_not_its_list_signed_again`. The failed records were no longer whole, so they could not be judged again.

**The recorder** copied a dead device's folder to the disk that it had filled. It now copies to the system's temporary folder. That has no test of its own.

**A second reading** found the old check wrong, and the new one a little wider than the product's rule. After damage or a wipe, the product must answer if another signer's identical list is in force, and the judge no longer demands that. `it_ends_with_the_roster_or_its_list_or_a_higher_version` does. The judge also still rejects one rightful wait, for a roster whose signing a kill has hidden from the record. That can fail the real run by chance, and has not been seen.
