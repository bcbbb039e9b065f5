# Bug 12600: an old revocation of another scope's subkey can stay on a partial carrier

Status: open (wrong yes). **A revoked subkey behind over 6,000 other revocations on a device with `keep`.** The device was handed the revocation, and does not keep the subkey's scope. If over 2,048 later ones of other scopes come before it meets a whole device, that meeting may not carry it. Further meetings do, and so does one with a partial device that trusts the key.

**Found by** reading, as the rest of [bug 2400](bug-2400-more-revoked-subkeys-than-are-named.md). Release 0.3.0 has it too.

**Cause.** To the carrier the revocation is unattached. Its offer names 4,096 of those and the latest 2,048, and draws 256 more. In [the cross-check](../decisions/cross-check.md) a whole device asks only about its dead keys, since it has millions of live ones.

**Not fixed.** The carrier could name all that it has. That is up to 130 KB in each round with a depot, and no memory can spare it, since each new enrollment may be of one of those keys. That was reckoned, and not built.

**Test.** `so_does_an_old_one_to_a_whole_peer` in `meetings/revocations_cross/partial_carriers.rs` is marked.
