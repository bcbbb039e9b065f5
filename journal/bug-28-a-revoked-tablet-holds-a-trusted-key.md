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
- A key can still revoke itself although it is an admin's: see the end of the next section.

## The independent check

Two things broke, with real processes. A second check read their mends and ran their tests, and broke neither.

1. **An admin's key revoked itself, and cut off her team.** It had been promoted with `--keep-key`, her store was put back to before that, and she moved with a welcome. A disk cannot prove that it is not an old copy.
   Now the revocation is signed and the secret erased as before, but the revocation is held in the store's file `retiring` until a meeting has run to its end. It is dropped if the key then shows as an admin's.
   The program also keeps a file `admin-KEY`, which outlasts the guide's way of putting a backup back. Tests: `test_moving.RestoredAdmin`, and `a_store_that_may_be_an_old_copy_…` in `library/device/retiring.rs`.
2. **Under a typed passphrase the old key stayed trusted**, though the question said that it would be revoked. The passphrase now opens the retired keys too. Test: `test_moving.TypedPassphrase`.

These held: a kill at each sync; a move to a revoked thief, after which the old key is revoked, and a rescue with `--team` works; and an upgrade, which revoked a device's old key with its subkey, and only erased an admin's.
A guardian who has moved could not cosign in the earlier release either, but by putting its old key back by hand. That is now impossible, and nothing said so: the question and the console do, and each erasure is logged. A sponsor can still revoke the ward.

The narrowed judge of `stories.py` is right: a device must keep the only key that works.

**Tests that were replaced** by the first mend. Each expected the revocation before any peer had vouched for the store, a state that cannot be told from the restored admin's.

| test | now |
| --- | --- |
| `test_moving.KilledWhileMoving` | The device must hold the revocation after one meeting, and its sponsor after two. That first meeting is killed at each sync too |
| `test_a_rescue_can_be_shown_again_…` in `test_enrolling.py` | Two meetings, and the same assertions |
| `library/device/retiring.rs` | A meeting comes first. The cases in which nothing may be revoked have one too, so that they do not pass by the wait alone |

The second check agrees that they had to go, and planted six faults in `retiring.rs` to try the new ones. They caught five, among them a held revocation that is not written, or is struck out before it is stored.
`a_key_above_the_new_one_is_not_revoked` had become empty, since a subkey gets no meeting. It now makes that key a member first, and catches the sixth. Two more cases got the meeting that they lacked.

**It costs** a device that moves with a welcome one more meeting before others hear that its old key is revoked. If it is wiped before that, the key is only erased.

**What is left:** a folder that is put back now shows as a copy by [its seals](bug-17-coming-back.md), and then the key is only erased. So `RestoredAdmin` passes in full, and is run again with no seals, as from an earlier release or an image of the disk.
If such a backup is from before the promotion, and the first peer has not heard of the promotion either, the key still revokes itself. Nothing on either device can tell, so only never revoking would close it.
`RestoredAdminWithNoSeals.test_neither_her_folder_nor_her_first_meeting_knows_of_it` is expected to fail.
