# Bug 11401: `join` left a subkey trusted that was enrolled while it asked

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

A guest was enrolled as a desk's subkey while the desk's `join` waited for an answer. The desk erased its old secret, and the guest was neither revoked nor named.

**Cause.** The command planned again after the question, but compared only the risks.

**Fix.** It asks through [one function](../decisions/one-question.md), which compares all that was shown, and it carries out the latest plan.

**Cost.** One more question in that case. Where news of the device's own key used to end the command, it now asks anew.

**Test.** `Joining` in `nothing_unasked/test_open_questions.py`.
