# Bug 283: a paper or a datagram left a device's earlier key trusted, unseen

Status: fixed

**Found by:** reading the operator's commands after the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md).

## How it showed

A tablet asked to move, and never heard of its new key. A root made a paper for that key. Its import said "Now revoked", and the tablet's old key stayed trusted, although `revoke` at the root would have ended both. `datagram make` was as silent.

## Cause

Only `revoke` itself looked for earlier keys.

## Fix

A paper also revokes the earlier keys that its signer is above, unless they are an admin's, and its question says so. It names the others. A revocation that the device has entrusted stays with the sponsor, who uses it on hearing of the paper's.
`import`, `datagram make` and `datagram hear` name the earlier keys that are not revoked. A datagram has room for one revocation, so `datagram make` also names those that are, with the command for each.

## Test

Three in `test_earlier_keys.py` failed before: `test_a_paper_…` and `test_a_datagram_names_it`.

## What it cost

A paper is longer by a revocation and a notice for each earlier key. `import` looks at the first few keys that it has revoked, and with `--json` these three commands name nothing: a program asks `/v1/earlier-keys`. A paper from `/v1/revocations-for-later` is still for one key.

## An independent check

With the real programs, a root's paper revoked both keys of a tablet at a third device. For an admin it left the earlier key and her team trusted, and the paper and its import named that key. Revoking the key of a void request left the present one trusted. On a full disk it found [bug 364](bug-364-a-full-disk-is-blamed-on-the-paper.md).
