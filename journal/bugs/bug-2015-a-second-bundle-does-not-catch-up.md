# Bug 2015: `import A B` does not catch up from B if A had a pending fact

Status: fixed

**Found by** an independent check of the operator's tools, on release 0.2.0. **Fixed.**

A bundle's signature counts only if none of its facts is refused or pending. `import_one` looked at the totals of all bundles so far. It now counts from the bundle's start, as two commands would.

`test_a_whole_bundle_catches_up_after_one_with_a_pending_fact`, in `honest_refusals/test_read_rightly.py`, shows it. The fix costs nothing.
