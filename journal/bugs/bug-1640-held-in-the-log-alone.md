# Bug 1640: a revocation that the log alone has is acknowledged

Status: fixed

**Found by** the simulator: seed 1646004613, with the usual caps. It breaks line 3 of [the contract](../../docs/promises.md).

1. A device is wiped, and provisioned from a snapshot that has a revocation which its second copy lacks.
2. Its disk is full at the first start, so the store cannot take back what the second copy has. Until it has, the copy is not filled from the store, and the device answers nothing.
3. Its operator hands in that revocation, and is told `already held`.
4. The store is wiped again, and the revocation is gone.

The device must then catch up, so a yes takes witnesses that have not heard either.

`a_revocation_that_the_log_alone_has_is_not_acknowledged` runs the seed.

## The fix

Until the store has been checked against the copy, a call that hands in a revocation of a key that is revoked already fails, as every question does. Its new facts are stored all the same.
Having the home stand in for the snapshot's revocations would keep them too. But with many of them that can raise the alarm, in a store that has not caught up.
