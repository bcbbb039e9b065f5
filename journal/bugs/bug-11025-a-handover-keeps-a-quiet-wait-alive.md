# Bug 11025: a handover keeps the wait for a lost roster alive

Status: fixed.

**Found by** `it_ends_when_its_signers_chain_is_cut_off`, once two fixes were merged. It was bred by the fix of [bug 11800](bug-11800-a-deputy-passes-an-awaited-revocation.md), and no release had it.

A device went on refusing a team for a lost roster whose chain was cut off, since the signer's key lived on under another sponsor. That roster could never count again.

**Cause.** A wait for revocations outlasts a handover. The rule asked `is_lasting`, which had meanwhile come to cover the quiet wait for a roster too.

**Fix.** `Ledger::is_missing` asks for lasting evidence.

**Test.** The one that found it.
