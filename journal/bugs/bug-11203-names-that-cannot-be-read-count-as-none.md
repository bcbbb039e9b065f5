# Bug 11203: a file of names that cannot be opened counts as whole and empty

Status: fixed.

**Found by** an independent check of the store, on real daemons.

A store was restored, and the second folder's `acknowledged` failed to open once. The depot caught up from witnesses that had not heard, and allowed a removed member. By reading, one failed read of that file's head also hid an old copy, and a failed read during a fold dropped every name.

**Cause.** Each reader of that file turned an error into "nothing is there".

**Fix.** The file is read in one place, which tells a missing file and a bad sector from a failure that may pass. After such a failure the device answers nothing, and tries again with each request, as it does for the second copy of the revocations. A move of the second copy fails in the same case. See [the decision](../decisions/one-decision-at-a-start.md).

A store whose file `paired` could not be made still passes for a new one after another store has run. That gives no wrong yes, since any store that the second folder does not name is checked against the names.

The first form of this fix left the daemon's first meeting after such a failure cut, since a request to meet was the one request that did not try the check again. It now does.

**Tests.** The sweeps in `store/continuity.rs`, which fail each call of a start and of a provisioning in turn.

**Cost.** A device whose `acknowledged` exists and cannot be opened refuses until it can. A file that is missing, or has a bad sector, stops nothing.
