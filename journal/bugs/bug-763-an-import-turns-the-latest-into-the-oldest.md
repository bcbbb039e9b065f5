# Bug 763: after an `import`, the urgent QR code has the oldest revocations

**Found by:** a tester of the operator's tools.

## How it showed

The root revoked nine tablets. A relay imported its bundle and ran `export --urgent`. The code left out the latest two, and said only that two had no room.

## Cause

A bundle had the latest first, the importer stores in that order, and an urgent export goes by arrival.

## Fix

The program writes the latest 32 the other way round.

## What is left

An importer that lacked more than 32 still takes the older ones for the latest. Turning all round was rejected: a full or damaged disk keeps only some, and those must be the most urgent. An independent check found the same after a meeting that brings several, which sends the latest first since it may be cut at any moment. That order stays. The code says which keys it revokes, and `--key` chooses.

## Test

`UrgentAfterImport` in `test_relaying.py`. Its case of 33, and `test_nine_in_one_meeting`, are expected to fail.

## What it cost

Nothing.
