# Bug 12952: the suite counted skipped tests as passed, and could skip one file by chance

Status: fixed.

**Found by** reading the suite's queue, while narrowing [the judges that were left loose](../decisions/narrower-judges.md#after-release-030).

**Cause.** A process test that skips itself exits with 0, and the summary counted it as passed. Tests waited for the build of the previous release only if their name had `previous_release`. `test_uncompared_heads.py` needs that program too, so it was skipped whenever the queue reached it first.

**Fix.** A test waits for that build if its file uses the program. The summary counts skipped process tests apart, and names each. A skip still fails nothing, since a shallow clone lacks the commit.

**Test.** None in the suite, which does not test its own queue. One skipped test was put through the queue by hand, and was counted as skipped.
