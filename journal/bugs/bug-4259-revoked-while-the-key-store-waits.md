# Bug 4259: a revoked tablet was rescued if its revocation came while the key store waited

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

The request was reviewed only before the signing, and a meeting went on during the prompt for a fingerprint. It is now reviewed again after the last signature. That is not under the commit's lock, since the review takes others, so a revocation that lands in the moment between counts as a later one.

Test: `test_a_revocation_that_comes_while_the_key_store_waits_stops_a_rescue`. It costs a second review of each request.
