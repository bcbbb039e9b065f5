# Bug 5400: the checker blamed a device for a revocation that it had heard by datagram

Status: fixed

**Found by** CI at `35cc2def`. **Fixed.** It was the judge's mistake, and the fix of [bug 4256](bug-4256-a-datagram-for-a-cut-off-key.md) bred it.

`test_the_promises_hold` failed with "took … from a peer, though their keys had no live enrollment". It did so again in 2 of about 30 runs, and once more with all datagrams aimed at the stolen admin.

Since that fix a hearer takes the revocation of a cut-off key, if it trusts the signer. The judge of datagrams had been taught that, but the judge of what travels still demanded a meeting. Nearly always some meeting overlapped, and hid the mistake. In all three kept records, a datagram for that very key had been answered with `revoked` between the two listings.

The judge now allows just that: such a datagram between those listings, a held enrollment, and a signer that was not known to have fallen. The rooms for orphans are counted as before. The three records pass. Test: `checker/tests/test_heard_orphans.py`, whose first case failed before, and whose four cases just outside the rule are still reported. It costs the product nothing.

An independent check read the excuse against the hearer's code and the judge of datagrams. It takes the signer as fallen on the same terms as that judge, which still holds each reply to the facts.
