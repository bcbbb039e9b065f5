# Bug 183: `enroll` reported success though its signer was revoked meanwhile

Status: fixed

**Found by:** an independent tester.

## How it showed

An admin's key was in an ssh-agent that was paused. Its revocation came while `enroll` waited for the signature. The command printed a welcome, and the new key was cut off from the start.

## Cause

The signer's chain was checked only before the signature. Rosters were checked again, and enrollments were not.

## Fix

An enrollment, a batch and a raise are stored only if their chain is live under the lock that stores them. Otherwise the call gives `not_entitled`.

## Test

`no_enrollment_is_stored_if_the_device_is_cut_off_while_the_key_signs` in `library/device/rosters.rs`. It fails without the fix.

## What it cost

One look at the chain for each enrollment.

## The independent check

With a real, paused ssh-agent, the signer's sponsor was revoked during `enroll`, `enroll-all` and `allowance raise`. Each was refused.
