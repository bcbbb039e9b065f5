# Bug 2652: a removed member is allowed again, although nobody added him

**Found by** a reading of the limits, where it is limit F. **Open.**

A removal is only an absence from one roster. The member is allowed again if an admin who was away signs a higher version, or if the admin who removed him is revoked.

[One design](../rejected-removals.md) was modelled and rejected. No fix was built.

`test_outranked_removals.py` has a marked test of each case.
