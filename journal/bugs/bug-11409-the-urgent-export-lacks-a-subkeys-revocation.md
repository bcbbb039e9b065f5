# Bug 11409: the urgent export lacked the revocation of a subkey

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

A desk revoked a guest's subkey, and `revoke` advised `export --urgent` for devices out of range. The depot imported that bundle, and went on allowing the guest. Every command exited with 0.

**Cause.** The bundle took only the revocations of admins and devices.

**Fix.** It also takes those of the subkeys that this device has revoked. If its last revocation was one, that gets the second place, so that a QR code has it. The others come last, so they push out no member's, and whatever does not fit counts as `left_out`. No date decides anything.

**Cost.** An urgent export without `--key` reads every revocation once. That was not measured at full size. A bundle has at most 256 subkeys besides the last, and a carrier that makes a bundle of its own still needs `--key` for another's subkey.

**Test.** `Subkeys` in `revocations_cross/test_urgent_export.py`.
