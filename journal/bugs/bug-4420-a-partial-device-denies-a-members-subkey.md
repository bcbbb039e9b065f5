# Bug 4420: a partial device denied a listed member's subkey

Status: fixed

**Found by** an independent check of the fix of [bug 4201](bug-4201-a-full-member-stops-denials.md), which bred it. **Fixed.** No release has it.

A key that was trusted already became the subkey of a listed member of another team. A gate that kept the region said `denied`, where it had refused before. It did so after three finished meetings with a witness that kept only the roster's team, and after three broken ones with a whole witness that said `allowed`. It takes no thief.

**Cause.** That fix dropped the need for agreement on the key's slot below every member, and not just below a full one.

**Fix.** It is undone.

**Test.** `a_partial_gate_does_not_deny_it`.

**Cost.** Bug 4201 is open again.
