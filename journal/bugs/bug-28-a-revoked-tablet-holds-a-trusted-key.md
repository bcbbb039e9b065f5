# Bug 28: a revoked tablet still held a trusted key

Status: ended by [one secret](../decisions/one-secret.md)

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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

- A device that is stolen before it hears of its enrollment, and is [revoked elsewhere than at its new sponsor](#a-device-that-never-heard), keeps its old key.
- A key that is only erased stays trusted. A backup may hold it. No fact links it to the new key, so whoever revokes it elsewhere by its nickname is only told that an admin may have a new key.
- A key can still revoke itself although it is an admin's, [and that is forced](#a-restored-admin).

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

## A device that never heard

Stolen between `join` and hearing of its enrollment, a device still held its old key, and `revoke` only named that.

Now `revoke` and the console show the earlier keys before they ask, and revoke them too (`/v1/earlier-keys`). A sponsor above the old key signs that itself. For any other, the request carries the old key's revocation of itself, sealed to the sponsor, who keeps it sealed until the new key is revoked.
The device gives it only to an admin whom it trusts, since anyone can make an invitation. Neither side does it for a key that it knows as an admin's: her device may have erased it long ago, and her team would fall. That key is named, as before.

`revoking_a_device_that_never_heard_of_its_new_key_ends_the_old_one` failed before, and has lost its mark. New in `cli/fresh_keys.rs`: `a_sponsor_who_is_not_above_…`, `an_admins_earlier_key_is_only_named` and `only_a_trusted_admin_is_entrusted_…`; and one test in `showing.test.js`.

It costs about 260 characters more in a request, and a trusted admin whose invitation was answered can end the old key without enrolling the new one. Revoking a key that was enrolled by mistake ends the device's old key too, as the question says.

### Revoked elsewhere

Only the folder that enrolled the new key knows the old one, so a revocation by a higher admin or by guardians ended the new key alone. Now the sponsor ends the earlier keys by itself when it hears of that (`daemon/earlier_keys.rs`).
Nobody is asked, so it uses only revocations that the device has entrusted, none of a key that either side knows as an admin's, and none while it is stale. A new key that revokes itself counts too, or its thief could save the old one that way.

`revoking_it_elsewhere_than_at_its_sponsor_…` has lost its mark, and is unchanged. `processes/nothing_unasked/test_earlier_keys.py` has the wait for a meeting, and what must not be ended. An independent check found bugs [155](bug-155-revoked-through-the-sponsors-api.md) and [156](bug-156-a-crafted-request.md) in it, and by reading no way to cut off a team or a key in use but those named here.

It costs a look at each kept request when facts arrive. Whoever can revoke the new key now ends the old one too. So a device that was put back to before its `join`, and goes on with the old key, needs a rescue once its unused new key is revoked.

### A sponsor who never hears

The old key still stayed trusted until the sponsor had heard, and for good if that was lost, cut off or an app.

Now the sponsor signs a fact of kind 8 in the same commit as the enrollment (`device/earlier_keys.rs`). It carries the old key's own signature for the new one, so a stolen sponsor can name no other key.
`revoke` and the console show that key on any device that holds the fact. They end it if they are above it and it is no admin's, and name it otherwise. Apps have `enroll_request` and `earlier_keys`.

`test_one_whose_sponsor_never_hears_…` failed before, has lost its mark, and is unchanged. New: `test_whoever_is_not_above_…` beside it, `a_sponsor_can_name_as_an_earlier_key_only_…` in `library/device/retiring.rs`, and `test_an_app_and_the_program_tell_…` in the bindings.

**Tests that were replaced.** Three revoked the new key at a root in order to see what the sponsor does, and the root would now end the old key first: `revoking_it_elsewhere_…`, `test_a_sponsor_who_hears_by_a_bundle_…` and `test_an_unreadable_request_…`. They revoke the new key alone, through the API, and assert the same.

It costs a fact of about 270 bytes for each move or rescue, which every member can read. `revoke` and `export --urgent` read the notices of the key's sponsors.

**What is left.** Each needs a device that is stolen before it has heard, and a sponsor who never hears of the theft.

- A revoker who is not above the old key can only name it. That is forced by the rule of who may revoke, unless the old key's revocation were given to every member, and so to every thief.
- Of the keys of the device's other requests, [only the latest four](bug-290-a-revoked-sponsors-word-is-not-read.md#the-keys-of-void-requests) are named.
- A sponsor of an earlier release says nothing, and nor does an app that calls `enroll`. The fact does not travel once its sponsor is cut off.
- Revoking the old key does not end the new one: a thief of the old key could otherwise name anyone's key as its successor.

## A restored admin

With no seals, a backup from before the promotion, and a first peer that had not heard of it, the key still revoked itself and cut off her team.

Now the revocation waits for complete meetings with two different peers, or one with a root. The first peer is most often the key's own sponsor, around whom such a promotion has gone. A root is enough because it may be the only other device.
`RestoredAdminWithNoSeals.test_neither_her_folder_…` failed before, and has lost its mark. `one_peer_that_is_no_root_is_not_enough_…` is new. It costs a second peer before others hear of the revocation. A device that only ever meets one, and that no root, merely erases its old key.

**That narrows it, and the rest is forced.** Take two worlds. In one, a device's key was never promoted. In the other it was promoted with `--keep-key` and enrolled a team, the whole disk was put back, and none of the peers that it has met since has heard of that.
The device and those peers hold the same bytes in both. So a rule that ever revokes the key in the first world does so in the second. `test_nor_does_her_second_peer` shows it, and is expected to fail.

Only never revoking would close it, and that old bug is worse. The old key's subkeys, whose secrets are on the tablet, would outlive every revocation but the sponsor's. And its first admin would revoke it by its nickname and not be told that the thief has another key.
Those give a thief a yes after any move. This needs a promotion of the kind that the guide does not use, and a restore, and gives a no that a rescue cures.

### Tests that were replaced

`test_a_rescue_can_be_shown_again_…` in `test_enrolling.py` had the key revoke itself on the word of its sponsor alone, which is what cut the restored admin's team off. The device now meets a teammate in between, and the assertions are the same.
One peer could be allowed for a store that has never left the mount in which it was made, as in that test. That was turned down, since every device in use has rebooted.

`the_secret_opens_no_more_of_the_api_…` in `cli/console.rs` lists what the page may post, and now has `/v1/earlier-keys` too. It still compares the whole list.

## A third independent check

It ran real processes against the entrusted revocations and the two witnesses, and found bugs [115](bug-115-a-provision-loses-a-revocation.md), [116](bug-116-the-wrong-earlier-keys.md) and [117](bug-117-the-key-of-an-earlier-request.md).
These held: a second `revoke` at the sponsor, after one elsewhere; and requests in both directions between this release and `d65c0dc`.

The replaced tests are as strict. The rescue test has the same assertions after one more meeting, the console's list is still compared whole, and `test_neither_her_folder_…` is inherited unchanged.

It agrees, by argument, that the restored admin is forced. Waiting for a root would pass `test_nor_does_her_second_peer`, but only because a root made that promotion. The same two worlds exist with any other promoter, and most devices would then never revoke.
Leaving it all to the sponsor moves the same choice to a device that knows no more. Refusing `--keep-key` promotions would not undo those that exist, and any sponsor can promote a key with its old consent.

## A fourth independent check

It ran real processes against the fact of kind 8, and found bugs [290](bug-290-a-revoked-sponsors-word-is-not-read.md), [291](bug-291-an-admins-earlier-key-is-revoked.md) and [292](bug-292-a-decoy-hides-the-earlier-key.md).
These held: an admin and a root that moved under `d65c0dc`, whose old keys were only named; a device of that release, with the fact passed on by a relay of that release; and `revoke` after a revocation through the API.
By reading, a thief cannot have a key ended that has not signed for its successor. The console was only read.

The three replaced tests are as strict, by reading: their assertions are unchanged, and with `revoke` the root would have done what they ask of the sponsor.

## How it ended

No key revokes itself any more, and the folder holds no second secret: see [one secret](../decisions/one-secret.md).
