# Bug 873: a revocation that an operator handed to a failing disk is never stored

**Found by:** the simulator (seed 873001165 with `--wide-damage`, at the time), as `RevocationDeclined`.

## How it shows
An operator hands in 250 revocations below one admin, and a write fails, so the call does. Once the disk works and maintenance has nothing left to do, one of them is still not in force. It was never acknowledged, and no yes was seen.

## Cause
Not confirmed. So many probably exceed that admin's share of the simulator's home of 128 KiB, which then keeps only names. That would be limit A, and the judge would be wrong to take such a home for large.

## Fix
None was tried.

## Test
`a_doubted_key_is_revoked_once_the_disk_works` is expected to fail. It is marked by its seed, so any change of the library can flip it.
