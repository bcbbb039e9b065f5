# Bug 993: the upgrade turns one thief's mark into the alarm

**Found by:** [an independent check](../home-check.md).

## How it showed

A team's admin sent 3,000 revocations to a full device of release 0.1.0, which marked that team. With room again, and the admin revoked, it answered about that team and the others. After the upgrade it answered none.

## Cause

[The migration](../format-15.md) has no marks, so it raises the alarm. That breaks promise 11, and the old device showed little sign that it needed its operator.

## Why it stays

A name for the subtree's top key would doubt just that subtree, and end with its revocation. But a marked key may come back under another sponsor. So the migration would also have to name every key whose first enrollment lies there, which needs a readable store of the same lineage.
That is a new rule whose failure is a wrong yes, for a state that needs a flood on a full disk before the upgrade. `declare-current --handed-in-again` ends it, before or after, and the changelog now says so.

## Test

`a_mark_stops_no_answer_outside_its_subtree`, an expected failure.
