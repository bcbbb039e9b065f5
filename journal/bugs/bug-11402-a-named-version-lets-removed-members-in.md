# Bug 11402: `roster sign --version` let removed members back in, with no question

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

An admin removed a member in version 4, and corrected that roster with `roster sign --version 4`. The two lists were in conflict, so version 3 came into force, and every device allowed the member again. The command said `Signed`. It said the same of a version below the one in force, which changed nothing.

**Cause.** The library checked a roster's version only if it had chosen that itself.

**Fix.** For a named version, the library works out which list would be in force afterwards, and does so again under the lock of the commit. If that is another list, it refuses with `NotInForce`, which names the keys that would be let in, kept in and left out. The command shows that and asks. The API and the bindings refuse unless they are given `even_if_not_in_force`, which remains because a second list is the way to withdraw a version. Taking the `basis` as consent was rejected: a client that sends a basis and miscounts the version is the likeliest victim.

**Cost.** A script that names a version which is taken or too low now needs `--yes`. Signing the same list again passes, and so does every roster without a version.

**Test.** `NamedVersions` in `nothing_unasked/test_open_questions.py`.
