# Bug 11206: after `provision`, `declare-current` passes on a store that has lost facts

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons.

A wiped depot was provisioned from a partial phone's snapshot, which does not catch it up. `declare-current` then confirmed it, and a device that caught up from it denied an allowed guest. A wipe and an import did the same if the device had held no revocation.

**Cause.** Any new store counted as having rightly taken the other's place, so it had no record of a loss.

**Fix.** A store that replaces another has a loss, unless it has caught up or its key is fresh. See [the decision](../decisions/one-decision-at-a-start.md).

**Test.** `a_store_that_replaces_another_without_catching_up_cannot_be_declared_current`.

**Cost.** After any wipe, `declare-current` needs `declare-current --handed-in-again` first, as the manual already said.
