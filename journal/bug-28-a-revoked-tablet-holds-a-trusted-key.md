# Bug 28: a revoked tablet still held a trusted key

## How it showed

A tablet moved to another team, and was later stolen and revoked. The thief signed with `retired-KEY.key`, and the first team granted the request.

## Cause

`join` and `rescue` put the old secret aside for good, and left it to people to revoke that key. The new sponsor often may not.

## Fix

Once the new key is trusted and its credentials are on the disk, the device ends its old keys: `Device::retire`, which apps have too. The secret is always erased, even after a revocation, since the device may be stolen before it has passed that on.

The key also revokes itself, but only where that can cut no team off: the store has caught up or was made with that key, and holds enrollments of it, none as an admin, live or not. So its first admin is told that it is revoked, and that the device has a new key.
An admin's old key stays trusted with nobody to sign for it, and her team can be handed over to her new one. `enroll` no longer advises revoking it. `join` refuses to replace a root.

The order is credentials, revocation, erasure, and each start takes it up again. `revoke` names the earlier keys that are still trusted, if this device enrolled the new one.

Two ways were turned down. The sponsor could revoke the old key, but it may not have heard that the key is an admin's. The request could carry the old key's revocation, but a request is no secret, and may be declined.

## Test

`test_hurried_use.RetiredKeys`, `library/device/retiring.rs`, `cli/fresh_keys.rs`, `test_an_app_that_moves_ends_its_old_key` in the bindings, and `test_moving.py`, which kills the device at each sync of a move.

### Tests that were replaced

The judge of `stories.py` faulted every trusted key that was put aside, even if no later key of the device had been enrolled. That key is then the only one that works and the one that admins would revoke, so the device must keep it. The judge now faults it as soon as the fleet knows any later key, trusted or not. The five such faults in a first run were all of the former kind.
The stories also accept `untrusted_asker`, the refusal that bug 37 brought, among the expected errors. Their steps are as they were.

## What it cost

One revocation and one notice for each move or rescue of a device, whose subkeys end with it. An old key can no longer be put back by hand, to act as a guardian or a sponsor. This also happens, at the first start, to keys that an earlier release put aside.

What is left:

- A device that is stolen between `join` and hearing of its enrollment still holds its old key. `revoke` names that key, but someone must revoke it. The test `revoking_a_device_that_never_heard_of_its_new_key_ends_the_old_one` is expected to fail. Not yet tried: sealing the old key's revocation to the sponsor, in the request. That would close this for all but admins.
- A key that is only erased stays trusted. A backup may hold it. No fact links it to the new key, so whoever revokes it elsewhere by its nickname is only told that an admin may have a new key.
- A store that is put back to before its key was made an admin, and that moves before it hears of that again, would revoke the key. This was not reproduced.
