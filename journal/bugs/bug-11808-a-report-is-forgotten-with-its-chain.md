# Bug 11808: the report of a revoked key was forgotten once its chain was cut off

Status: fixed.

**Found by** reading [the fix of bug 11007](bug-11007-a-deputy-voids-a-warning.md). It was not shown on daemons.

**Cause.** Answers now went by the key, but a report still counted as settled once its one chain was cut off. `status` then showed no warning beside the refusals. A device with `never_restored` kept its agreements across a restart without that report, and said yes through the deputy.

**Fix.** The report of a named key lasts while that key is trusted by any chain.

**Test.** `a_named_key_stays_reported_when_only_its_first_chain_is_cut_off`.

**Cost.** None beyond that of bug 11007.
