# Bug 12600: an old revocation of another scope's subkey can stay on a partial carrier

Status: open (wrong yes). **A revoked subkey behind over 6,000 other revocations on a device with `keep`.** The device was handed the revocation, and does not keep the subkey's scope. If over 2,048 later ones of other scopes come before it meets a whole device, that meeting may not carry it. Further meetings do, and so does one with a partial device that trusts the key.

**Found by** reading, as the rest of [bug 2400](bug-2400-more-revoked-subkeys-than-are-named.md). Release 0.3.0 has it too.

**Cause.** To the carrier the revocation is unattached. Its offer names 4,096 of those and the latest 2,048, and draws 256 more. In [the cross-check](../decisions/cross-check.md) a whole device asks only about its dead keys, since it has millions of live ones.

**Two failed attempts.** In both, the whole device asked the carrier for the names in each range of the cross-check, and fetched the revocations of the keys that it has enrollments of. It remembered a range once it knew all its keys as revoked, which no later enrollment can undo. Both pass the marked test. The figures are the bytes of each further meeting of one phone with one depot, after one new fact, in virtual time. Each patch has its measurement.

| the names of | the case | today | with it |
| --- | --- | --- | --- |
| all unattached revocations ([patch](bug-12600-names-of-all.patch)) | The phone holds 12,000 of retired devices' subkeys, and so does the depot | 10.6 KB | 15.0 KB |
| | The same, with a depot that has joined since | 10.6 KB | 132 KB |
| those whose signer is not cut off, and whose key has no enrollment ([patch](bug-12600-names-of-live-signers.patch)) | Either of those | 10.6 KB | 10.6 KB |
| | A stolen coordinator has given the phone 8,192 of made-up keys, and the depot others | 11.2 KB | 82 KB |

A range with a key that the depot does not know must cross in every meeting, since that key may have been enrolled since. The first attempt makes every older phone pay that for good. The second lets one thief make short meetings end as cut until she is revoked. To spare it, the depot would have to store those unknown names, and that is the room which it has already given to others. So neither was kept, for a case that takes 6,000 revocations and that further meetings heal.

**Test.** `so_does_an_old_one_to_a_whole_peer` in `meetings/revocations_cross/partial_carriers.rs` is marked.
