# Bug 4266: the console of a damaged device offered no way to scan a revocation

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

Every page showed only the error of `status`, although such a store takes revocations. That page now has the button.

Test: "a damaged device still offers to scan a code", with a mocked reply.
