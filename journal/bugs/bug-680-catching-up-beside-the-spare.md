# Bug 680: the judge wanted facts that a revocation in the spare had cut off

Status: fixed, in the judge

**Found by:** the simulator, in the fresh seed 71008312 at `5d26e6ab`.

## How it showed

`CatchingUp`: a wiped device was confirmed by its own root, and lacked an enrollment that the root had held at link-up.

## Cause

The judge was wrong. The device had the revocation of that enrollment's sponsor in its spare, and passed it on. So the root sent nothing below that key, as promise 3 demands. The judge looked only at the revocations in the device's store.

## Fix

Catching up has the excuse that the denial of an unknown key already had: the item lies below a key whose revocation the device may have declined, and the witness holds.

## Test

`a_device_catches_up_without_what_a_revocation_in_its_spare_has_cut_off` in the simulator's `found/once_seeds.rs` fails without the fix. It also shows that the key gets no yes.
