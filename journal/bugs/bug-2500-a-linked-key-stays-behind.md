# Bug 2500: `join` and `key --passphrase` left the secret behind a linked `secret.key`

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

## How it showed

The commands said that the key was erased or encrypted. The file to which the link had led still held it in the clear, and the new secret lay off its volume.

## Cause

The new file was renamed over the link. `key --erase` likewise removed only a link.

## Fix

The file is staged and replaced where the link leads. `join` first tries that a file can be made there, so that no subkey is revoked in vain.

## Test

`test_linked_key.py`.

## What it cost

Both commands fail if that place is read-only. A file that something else uses too is replaced for that as well.
