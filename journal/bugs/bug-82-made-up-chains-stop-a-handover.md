# Bug 82: a leaver's thief kept devices from following a handover

Status: open (stall). An admin who has revoked over 4,096 keys cannot hand her subtree over to a successor. The devices below her need a rescue instead.

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

The leaver's thief enrolled an admin 300 times, or had an accomplice make up 40 chains above the leaver. Her device then ignored the successor's chain, and the leaver's revocation cut off her team.

## Cause

A device read only its first 256 enrollments, and followed only its first 16 chains.

## Fix

It reads all its enrollments. A chain is ignored only if 16 earlier ones branch off as near to the device, or nearer (`handover/chains.rs`). Chains through the leaver branch off above the leaver, and the successor's branches off below, so they never count against it. Counting only live chains would not do: thieves could revoke each to make room for the next, without end.

## Test

The two `a_stolen_leaver_keeps_no_device_from_following…` in `library/device/handover.rs`, which failed before. The tests of the bounds of 15, 31 and 16 copies pass unchanged.

## What it cost

Thieves who hold keys at several levels above a device get 16 rounds of copies for each level. Following takes time in proportion to the enrollments that a stolen sponsor has given the key.

Two cases are left, and both are forced:

- A thief who holds the very key that is handed over can consent to any number of successors, and a device below cannot tell the honest one. That key must be revoked, not handed over. `two_stolen_admins_get_a_bounded_number…` has the bound.
- A leaver with over 4,096 revoked keys is not taken over. Those are the facts of the third flood in `a_stolen_leaver_cannot_hide_a_flood…`, whose copies would outlast the thief. The refusal names the cure, a rescue.

## The independent check

`Chains::of` has no bound but the sponsor's allowance. After 4,000 requests by a stolen sponsor to enroll one admin again, her `roster sign` took 0.03 s in a test build. The chains that are kept are bounded, and the tests of the bounds are unchanged.

## On the real program

An honest leaver who has revoked 4,097 keys is not taken over. The marked test is in `test_long_serving_leaver.py`.

A thief who enrolls and revokes 4,097 puppets leaves the same facts, and `a_stolen_leaver_cannot_hide_a_flood…` requires the refusal for those. Copying only some notices would let the other keys' revocations stop travelling, which trades this refusal for a wrong yes. Neither was built.
