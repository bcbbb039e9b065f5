# Bug 6601: a flag outlasts the rescue that decides it, and `roster conflicts` omits it

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

The standby took Ben off, the admin added him back, and the standby signed a later roster that still listed him. When the admin was revoked, her addition fell, and the standby's removal was flagged as undone. The standby then rescued Ben onto the roster, past the warning that he may have been dropped. The flag stayed, and "Settle it" had Ben unticked.

**Cause.** The rescue's edit said only that the new key replaces the old one, which [decides nothing](../decisions/roster-edits.md). Had the old key been off the roster, the same command would have recorded an addition.

**Fix.** `enroll --team` confirms the new key if its device counts as dropped. The console runs that command only after the warning, and never by default. In the library, the edit for a confirmed key now also records which key it replaces. Without that it would have dropped the old key at the same version, and Ben's next rescue would have warned again.

`roster conflicts` and the text of `roster show` listed only versions with two lists, so they left out a flag that `status` showed. The commands now merge both lists. `GET /v1/conflicts` is as it was, and gives the flags with `unsettled`.

**Kept on purpose.** The flag still comes back between the revocation and the rescue, with Ben unticked. A thief with the admin's key can have added him, and the standby's later roster may have carried that over unseen. The two histories have the same facts.

The tests are "a rescue onto the roster ends the flag", in `true-statements.test.js`, and `Rosters` in `nothing_unasked/test_true_statements.py`.
