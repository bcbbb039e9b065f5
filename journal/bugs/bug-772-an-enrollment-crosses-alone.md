# Bug 772: an enrollment crossed without the revocation in the spare

Status: open (wrong yes). **An enrollment that a completely full disk passes on.** Such a device may know that a key is revoked, and have no room for the proof. It cannot warn its peers, but still passes the key's enrollment on. The receiver trusts the key if another of its witnesses has not heard of the revocation. Free the disk, and let both meet a holder of the revocation.

**Found by** a tester of the core. **Partly fixed.**

## How it showed
A carrier's disk had declined a key's revocation. A tablet that had not heard of that key got its enrollment in a complete meeting. After meeting a witness that had not heard of the revocation, it said yes.

## Cause
Groups read only the store. The spare is pushed ahead of them, when the peer does not know the key yet, and so drops its revocation.

## Fix
A group ends with the revocation from the spare of the highest key that it enrolls and that has one (`meeting/transfer/group.rs`). The chain that a device shows of itself has such a revocation too.

## Test
`test_enrollment_alone.py`. The simulator now lets a revocation that may have been declined go in a shown chain, and in a message that enrolls its key. It lets a device be refused for one on its own chain (seed 77060).

## What it cost
Such a revocation goes unpacked. A device with one on its only chain is refused by a peer that asks for that chain, as if it had stored it.

## What is left
Of a bare key there is no revocation to send, and its enrollment still crosses. The carrier is no witness for that key.

## With the home

A full disk has the revocation itself. One that has only the name is no witness for that key. See [the home](../decisions/home.md).

## Still open for a name

`its_enrollment_is_not_passed_on` is marked.

**Tried: holding back the enrollment, and all below it** ([the patch](bug-772-holding-it-back.patch)). The marked test then passes. But a stolen tablet can have a full disk keep any number of names, by revoking its own subkeys. With 1,500 of those:

| | as it is | held back |
| --- | --- | --- |
| a new device that meets only this carrier | catches up | has not caught up after three meetings |
| each idle meeting of the two | 2.9 KB, complete | 332 KB, partial |

So one thief would stop answers outside its subtree, and it was undone. Leaving the subtree out as a whole would save the bytes, and still catch nobody up.
It also gains little. A yes needs another witness that holds the enrollment and lacks the revocation, and the thief of an admin or a device can show that witness its own chain.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

## A second attempt: only admins and devices

That review proposed to hold back only the enrollments of admins and devices. [This patch](bug-772-holding-back-members-only.patch) does so while `TRY_772` is set. The marked test then gets no enrollment alone, and a stolen tablet's 1,500 subkeys cost nothing: a new device catches up, and an idle meeting takes 3.0 KB.

But a stolen team admin can make the same names with 1,500 devices. A new device of another team then has not caught up after three meetings with that carrier, and each idle meeting is partial and takes 168 KB. So one stolen key would still stop answers outside its subtree, and the patch was rejected. To hold back only the first few would let that thief choose which enrollments cross.
