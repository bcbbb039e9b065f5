# Bug 4304: a guardian cosigned for an asker whose revocation came while the key store waited

Status: fixed

**Found by** reading, in an independent check of the clients, and then shown on the bindings. **Fixed.**

As in bug 4259, the asker's standing was checked only before the signing. It is now checked again afterwards, and the cosignature is dropped if the guardian has not been told of it.

Test: `a_guardian_is_told_of_an_askers_revocation_that_comes_while_its_key_signs`. It costs one more lookup.
