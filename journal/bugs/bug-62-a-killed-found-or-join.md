# Bug 62, in part: a killed `found` or `join` left a broken folder

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

After a kill, `found` refused the folder for its staged file, or for the store of a network that was never founded. A second `join` worked, but left a device that never looked for peers.

## Cause

Neither command expected what its own earlier run had left.

## Fix

Staged files do not make a folder count as used. A key with no settings and no credentials gets the usual settings. `found` moves a store without credentials aside, since it may hold facts. The mark of a fresh key now goes only after the credentials are written.

## Test

`test_folders.Interrupted`, which kills each command at each of its syncs.

## What it cost

A store that was moved aside stays until someone deletes it. [An interrupted `import`, `provision` or `export`](bug-62-an-interrupted-import-provision-or-export.md) has its own page.

## The independent check

The reproduction passes, and the change was read. No new attack was run.
