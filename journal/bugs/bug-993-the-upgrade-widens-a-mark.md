# Bug 993: the upgrade turns one thief's mark into the alarm

Status: open (stop). If a flood of revocations overflowed a device's full disk under release 0.1.0, the device raises the alarm after the upgrade, and answers nothing. Import the revocations again, and run `declare-current --handed-in-again`.

**Found by:** [an independent check](../checks/home-check.md).

## How it showed

A team's admin sent 3,000 revocations to a full device of release 0.1.0, which marked that team. With room again, and the admin revoked, it answered about that team and the others. After the upgrade it answered none.

## Cause

[The migration](../decisions/format-15.md) has no marks, so it raises the alarm. That breaks promise 11, and the old device showed little sign that it needed its operator.

## Why it stays

A name for the subtree's top key would doubt just that subtree, and end with its revocation. But a marked key may come back under another sponsor. So the migration would also have to name every key whose first enrollment lies there, which needs a readable store of the same lineage.
That is a new rule whose failure is a wrong yes, for a state that needs a flood on a full disk before the upgrade. `declare-current --handed-in-again` ends it, before or after, and the changelog now says so.

**The small fix was built and measured,** on the frozen folder with a mark, whose 20 keys were all revoked. It names the top key of each of the four marked subtrees, in place of the alarm.

| | yes for a bystander | yes for the 20 | the same, once another team's admin enrolls them |
| --- | --- | --- | --- |
| the alarm | no | 0 | 0 |
| names for the top keys | yes | 0 | **4** |

So it passes the marked test, and trusts four revoked keys. Naming every key below was not built. By reading it fails too: a full disk may have declined the enrollment with the revocation, and that key would then be trusted under another sponsor.

## Test

`a_mark_stops_no_answer_outside_its_subtree`, an expected failure. `a_marked_key_gets_no_yes_under_another_sponsor` guards against the small fix.
