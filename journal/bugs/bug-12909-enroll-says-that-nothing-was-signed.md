# Bug 12909: `enroll --team` said that nothing was signed, after it had enrolled the key

Status: fixed.

**Found by** an independent check of the fix of bug 12851, which bred it. It was in no release.

**Cause.** The roster is refused after the enrollment has been signed, and the refusal said "nothing was signed".

**Fix.** It says that no roster was signed. The command still fails although the key is enrolled, which is the open bug 5054. Running it again after the cure finishes it.

**Test.** None of its own: only a message's wording changed.
