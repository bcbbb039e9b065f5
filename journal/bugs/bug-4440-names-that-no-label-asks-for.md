# Bug 4440: nothing asked for the names behind a label

Status: fixed

**Found by** [an independent check](../checks/check-of-the-homes-label.md). **Fixed.** The fix of [bug 1800](bug-1800-an-alarm-after-two-disk-errors.md) bred it.

The log was full, the home's syncs failed, and only its labels landed. Then release 0.2.0 was started. Or one file was lost, and a bit flipped in the other's names. Either way `check` said yes for the revoked key, where `2d3048cc` raises the alarm. The revocation had not been acknowledged.

The label no longer counted the records, so the names were the only evidence. Now it counts them as before. It also has a lower count, which holds only beside names with the right digest.

It costs about 10 bytes of the label after a failed sync. Harm to the names, or a start of 0.2.0, raises the alarm if the records are lost too.

The test is `harm_to_the_names_behind_the_labels_brings_no_key_back`.
