# Bug 62, in part: a killed `found` or `join` left a broken folder

## How it showed

After a kill, `found` refused the folder for its staged file, or for the store of a network that was never founded. A second `join` worked, but left a device that never looked for peers.

## Cause

Neither command expected what its own earlier run had left.

## Fix

Staged files do not make a folder count as used. A key with no settings and no credentials gets the usual settings. `found` deletes a store without credentials if the key is still marked as fresh, and otherwise moves it aside, since it may hold facts. The mark now goes only after the credentials are written.

## Test

`test_folders.Interrupted`, which kills each command at each of its syncs.

## What it cost

Nothing that was noticed. This does not touch an interrupted `import`, `provision` or `export`.
