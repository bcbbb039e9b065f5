# Bug 270: `import` during a repair dropped the revocation

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

While its store was damaged, a tablet imported the QR code of a revocation, a bundle or a paper. That failed with `damaged`, and after the repair the stolen key was trusted. With `--yes` the revocation was kept, but the command printed an error after its result.

## Cause

Before it hands a part in, `import` asks which of the revoked keys are unknown, and afterwards for the status. A damaged store answers neither. The console asked for the keys' summaries in the same way.

## Fix

If the daemon cannot say, every such key counts as unknown, and the part is handed in. The advice about staleness is left out. The console shows the bare keys.

## Test

`ImportedDuringARepair` in `processes/nothing_lost/test_repairing.py`. Four tests failed before, and two controls passed. The console's part was found by reading, and has no test.

## What it cost

Nothing. A whole bundle still fails at its first fact that is no revocation, and says so. Its first part, with the latest revocations, is kept.

## The independent check

With real processes, an imported revocation outlasted a kill during the repair. An urgent bundle with 600 of them failed as `damaged`, and after the repair the device refused as `revocation_declined`, with no wrong answer. The console was only read.
