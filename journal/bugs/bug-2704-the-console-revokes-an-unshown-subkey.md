# Bug 2704: the console's rescue revokes a subkey that it never showed

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

A subkey that was enrolled while the dialog was open was revoked, since the page ran `rescue --yes`, which planned afresh. One ticked risk also stood for any that had come since.

The page now sends the plan that it showed. The command itself compares that with the plan that it is about to carry out, so nothing can come in between. It refuses if the subkeys differ, or there is a new risk.

"A rescue revokes no subkey that it has not shown", in `browser/telling-truly.test.js`, shows the subkey. The cost is one more scan if the plan has changed.
