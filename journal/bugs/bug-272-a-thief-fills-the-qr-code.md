# Bug 272: seven revocations by a thief filled the QR code

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

A root revoked a tablet, and then met a stolen admin who had revoked seven puppets. The QR code of `export --urgent` had only the puppets. It did say that there was no room for one more.

## Cause

A subtree's share is eight revocations, and a QR code holds seven.

## Fix

The last revocation that the device itself has signed comes second, or first if the last to arrive takes over half of a QR code.

A smaller share was tried first. Five did not pass the test, and three would have left most of an honest crate out of the code, in favour of old news from other teams.

## Test

`UrgentCode` in `processes/revocations_cross/test_bundles.py`. It failed before, and its control passed.

## What it cost

One of the seven places, even if that revocation is old. Seven places cannot be fair to every team: a relay that has signed nothing still needs `--key`, as the command says whenever something is left out.

## The independent check

With real processes it found bug [293](bug-293-the-qr-code-has-only-the-earlier-key.md). The root's own revocation kept its place beside 1,300 orphans.
