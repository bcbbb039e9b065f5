# Bug 11400: `revoke` signed although what it had shown had changed

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

After a handover, `revoke` said that revoking the leaver cost nothing. While the question was open, a meeting brought her last roster, which removed a member. The root answered yes, and the member was allowed again. Nothing said so.

**Cause.** `revoke`, `revoke --for-later`, `cosign` and the import of a paper worked out the consequences once, before the question.

**Fix.** They ask through [one function](../decisions/one-question.md), which works the consequences out again after the answer, and asks anew if they differ. It asks anew only once, so that a thief cannot hold a revocation up. `revoke-all`, `enroll`, `enroll-all`, `join` and `key --erase` use it too.

**Cost.** At a terminal, a revocation waits for a second preview, and for a second answer if the first was outdated. With `--yes` nothing changes. What arrives in the moment between the last preview and the signature is still not shown.

**Test.** `Revoking` in `nothing_unasked/test_open_questions.py`.
