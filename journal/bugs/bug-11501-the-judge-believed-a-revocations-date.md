# Bug 11501: the judge took a revocation's date for the time of its signing

Status: fixed.

**Found by** [repeating the history checker's short run](../checks/repeating-the-real-run.md) with more cuts, wipes and revocations. The product was right.

**How it showed.** A device stored a subkey's revocation, and was killed before it replied. After its restart, its status counted that fact. Asked again, it signed the very same bytes. The judge said that the status had counted a fact before it was signed.

**Cause.** A device dates a revocation one second after its last one, which may be in the future. The judge knew that in one place, but not where it works out when a lost request can have taken effect.

**Fix.** Both places now use one rule. A revocation that is dated one second after another of its signer counts from its lost request on.

**Test.** `Counted` in the checker's `test_dated_ahead.py`, which also shows that a count before the request, or with any other date, still fails.
