# Bug 11001: a snapshot that lacked a missed removal was attested

Status: fixed.

**Found by** the same check as [bug 11000](bug-11000-a-question-overlaps-a-removal.md). A meeting brought an awaited removal while a snapshot was being copied. The snapshot lacked the removal and was attested, so the devices that were provisioned from it allowed the member.

**Cause.** `write_snapshot` asked what was missing only after the copy.

**Fix.** It takes [one reading](../decisions/one-reading.md) before the copy, and holds that against what it has copied. It also reads again afterwards.

**Test.** `no_snapshot_is_attested_without_the_fact_whichever_of_its_reads_that_overtakes`.

**Cost.** None. A fact that arrives before the copy begins is in the snapshot, which is then attested.
