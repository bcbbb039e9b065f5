# Bug 11520: the Reticulum adapter died when `rnsd` restarted

Status: fixed.

**Found by** an independent check that followed other systems' bug reports.

**How it showed.** `rnsd` was stopped for three seconds. The adapter exited with a `TypeError`, and no later revocation arrived.

**Cause.** The adapter expected an `EOFError` from `get_interface_stats`. The pinned release of Reticulum catches every error there, and returns `None`. No test stopped `rnsd`.

**Fix.** `None` means that the shared instance is gone, so the adapter closes its port and tries again.

**Test.** `test_a_revocation_crosses_through_a_shared_instance_also_after_its_restart` in `clients/radios/tests`.
