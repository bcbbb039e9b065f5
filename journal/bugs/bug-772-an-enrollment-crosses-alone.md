# Bug 772: an enrollment crossed without the revocation in the spare

**Found by:** a tester of the core.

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

A full disk has the revocation itself. One that has only the name is no witness for that key. See [the home](../home.md).

## Still open for a name

`its_enrollment_is_not_passed_on` is marked. To hold such an enrollment back would leave its span unagreed, which is often all of tier 1. So it needs the leader to divide around it, and was not tried.
