# Bug 6900: an import on a failing disk passed over the removals in the rest of the bundle

Status: fixed

**Found by** [an independent check](../checks/full-and-restored-disks.md) on real daemons. No fix bred it: it is a form of [bug 6000](bug-6000-held-back-removals-are-passed-over.md) that the gap had left.

A tablet's writes failed during an import of about 2.7 MB, whose rosters came after 10,000 subkeys. The disk was mended, and the tablet met a witness that had not heard. It allowed 12 of 12 removed members.

**Cause.** After the first error, `import` reads the bundle to its end, but handed only the revocations to the device. So the device never saw the rosters. A disk that is merely down to its reserve was not affected, since it refuses fact by fact and gives no error.

**Fix.** The import also hands on rosters and the enrollments of admins, which the device then awaits. If they are too many to name, the gap opens. That cause is now named by those facts alone, so the repeated import ends it although its batches have more in them.

**Test.** `FailedImport` in `test_removals_without_a_trace.py`. Both cases failed without the fix.

**Cost.** The teams whose rosters the bundle had are refused until the import is repeated, or for one period.
