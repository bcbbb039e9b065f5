# Bug 13318: a device caught up by a meeting that a disk's fault then ended

Status: open (cost). In one run of the history checker, a wiped device said that it had caught up, although its meeting had ended as `cut` by a disk's fault. The meeting had counted before that, and the checker found no wrong answer. The checker is probably too strict here, but that is not proved.

**Found by** the part `plain` of `scripts/check-promises` on `a350ea20`, beside the suite on a busy machine. It was that run's only violation.

**What the record shows.** The device held 9,766 facts before its wipe. Its meeting's report says `cut`, `witnessed` and the fault `disk`. After a restart it held 9,812 facts, and was caught up but not confirmed.

**Cause.** The judge lets a cut meeting catch a device up only if the link was lost after the two had agreed. Whether this device had all that its witness held, and whose disk failed, was not traced.

**Test.** None. The real run in the suite uses the same judge, and can fail by chance for it.
