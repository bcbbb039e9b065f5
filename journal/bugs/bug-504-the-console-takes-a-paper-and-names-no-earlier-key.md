# Bug 504: the console took a paper and named no earlier key

Status: fixed

**Found by:** a tester of the clients.

## How it showed

A tablet moved, and was stolen before it heard. Its new key's paper was scanned at the root's console, which did not show the old key. That stayed trusted.

## Cause

`import --json` names no earlier key, and the page did not ask for them.

## Fix

After it takes a paper or a QR code, or finds that it knows of it already, the page lists the earlier keys that are not revoked, each with a button to revoke it.

## Test

"taking a paper names the device's earlier key…" in `showing.test.js`.

## What it cost

One more request for each revoked key.
