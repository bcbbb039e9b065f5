# Bug 13001: the judge takes every partial witness for a witness of other scopes' teams

Status: fixed.

**Found by** repeating `test_they_hold_for_new_and_partial_devices` at a load of about 110. The judge was wrong, and the product was right.

**How it showed.** A phone refused the roster of a team that it does not keep as `not_agreed`, after a finished meeting with a confirmed device that keeps the whole region. That witness was new. It had caught up on its own scope in a meeting that a kill had ended, and had not finished a meeting with a whole witness since.

**Cause.** A partial device is a witness for other scopes' teams only once it has [caught up on heads](../../docs/trust.md#other-scopes-teams-on-a-partial-device). The judge did not know that rule. The record does not show that state of the witness, so this cause is inferred from its meetings.

**Fix.** For a refusal about a team that the device does not keep, a meeting with a partial witness counts only if that witness has finished a meeting with a whole witness, after it was confirmed and since its store was last harmed. A meeting that leaves only full subtrees counts as finished. All other refusals are judged as before, and so are all answers.

**Test.** `test_a_partial_witness_speaks_for_other_scopes_only_once_it_has_had_all_heads`, in `verification/checker/tests/test_partial.py`.
