# Bug 755: one lost request, and the console says nothing of a stolen tablet's earlier key

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

The browser's request for a moved tablet's earlier keys was lost. The console revoked the new key, and the old one stayed trusted with no warning.

## Cause

The page took an error for an empty list, so that it would not hold up the revocation.

## Fix

After such an error it asks again once the key is revoked, and offers to revoke what it finds. If that fails too, it warns.

## Test

`if one request is lost…` in `keys-left.test.js`.

## What it cost

Nothing.
