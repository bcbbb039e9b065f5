# Bug 933: a listed peer is passed over in silence

Status: fixed

**Found by:** an independent check.

## How it showed

`peers = ["127.0.0.1"]` was never met and never mentioned, though `meet 127.0.0.1` worked. So no revocation went there. `[fe80::2%lo]:7420` could not be dialed, and a name whose first address was silent was not reached at its second.

## Cause

Each place read addresses in its own way, and a failed try was only a line of the debug log.

## Fix

[One reader](../decisions/addresses.md), and `unmet_peers` in the status.

## Test

`processes/converging/test_addresses.py`, and the reader's own tests.
