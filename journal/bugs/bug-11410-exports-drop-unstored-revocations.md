# Bug 11410: an export dropped unstored revocations in silence

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0, by reading.

A disk that takes no write kept 300 revocations out of the store. Both exports took 256 of them, and neither counted the rest.

**Cause.** They asked the write-ahead log for only 256.

**Fix.** A whole export takes all. An urgent one takes 256, and counts the rest as `left_out`.

**Cost.** None.

**Test.** `revocations_that_a_failing_disk_keeps_out_of_the_store_are_exported_or_counted` in `library/device/export.rs`.
