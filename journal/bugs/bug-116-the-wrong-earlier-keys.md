# Bug 116: `revoke` missed an earlier key, or ended an admin's

Status: fixed

**Found by:** an independent check of the fix of [bug 28](bug-28-a-revoked-tablet-holds-a-trusted-key.md#a-device-that-never-heard).

## How it showed

Each time a tablet had asked for a new key, and its new sponsor revoked that.

1. The sponsor had not yet heard of the old key's enrollment. `revoke` said nothing of that key, and it could still act for its team.
2. The old key was cut off. `revoke` said that it had ended it, but no other device heard, and a handover could have brought it back.
3. The old key had been promoted by another admin, of which the sponsor had not heard. `revoke` ended it, and cut off her team.

## Cause

An unknown key was passed over. An entrusted revocation got no notice. And a device that knew its key as an admin's only withheld the revocation, which a sponsor above that key did not need.

## Fix

Every earlier key that is not revoked is ended or named, whatever its standing. An entrusted revocation gets the sponsor's notice (`release_entrusted`). The request says if the old key was an admin's, and that key is then only named.

## Test

The three `test_one_that_…` in `processes/nothing_unasked/test_earlier_keys.py`, which failed before.

## What it cost

A notice for each such key, and a byte in a request. `revoke` now also names an old key that is cut off or unknown and that it cannot end. A thief who makes the request can call the old key an admin's, and it is then named and not ended.
A request of an earlier release says nothing, so the third case remains for it, behind the question that names the key.

## The independent check

An independent tester of the clients and connectors had found the first case too. That script passes now, and `test_one_that_its_sponsor_has_not_heard_of` covers it. Bundles left such a key out: [bug 150](bug-150-a-code-without-the-earlier-key.md). Reading found no way to have an admin's key ended, beyond [the restored admin](bug-28-a-revoked-tablet-holds-a-trusted-key.md#a-restored-admin).
