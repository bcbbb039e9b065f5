# Bug 36: the console offered a rescued tablet's old key for the tablet

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
After a rescue, "A device was stolen" listed two keys under one name. Revoking the old one reported success, and the stolen tablet stayed allowed.

## Cause
The list and the question did not show that a key was cut off, as the command does.

## Fix
Trusted keys are listed first, and any other has its badge. The question says that the key is cut off already and that a rescued device has a new one, and offers the trusted keys of the same name. A cut-off key can still be revoked, since its device may be stolen before it is rescued.

## Test
`showing.test.js`: "a rescued tablet's old key cannot be taken for the tablet when that is stolen".

## What it cost
Nothing. No fact links a device's two keys, so the new one is not offered if the rescue changed its name. The warning is given either way.

## The independent check
The change was read, and all 40 tests of `scripts/test-console` passed. No new attack was run.
