# Bug 150: the console's QR code left out a stolen tablet's earlier key

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

A tablet moved, and was stolen before it heard of its new key. The console revoked both keys. A depot scanned its QR code, said that the revocation was in force, and granted the thief's request under the old key.

## Cause

The code was `export --urgent --key NEW`. Only `revoke --qr` added the earlier keys. An export that named no key also left out an earlier key whose enrollment the sponsor lacked.

## Fix

The daemon adds to every urgent export the revoked earlier keys of those in it. They come last, so a small bundle still has the keys that were named, and says how many were left out.

## Test

`the code of a revocation stops a tablet…` in `browser/showing.test.js`, and the three tests of bundles in `processes/nothing_unasked/test_earlier_keys.py`. They failed before, and the tester's own case passes now.

## What it cost

About 110 bytes for each earlier key. Only the sponsor of the new key knows them, so a code that is made elsewhere lacks them. So does a paper, which is made before any theft, and a datagram, which has one key.

## The independent check

Real programs: with twelve moved tablets, a code that had room for eight revocations held both keys of the latest four, and counted the rest. A bundle still had the earlier key after its admin was revoked and compacted away. An unreadable request broke it: [bug 200](bug-200-one-unreadable-request.md).
