# Bug 64: after a quick restart of BlueZ, the service was not registered again

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Against a stand-in for BlueZ, the daemon went on scanning, but no longer served or advertised.

## Cause
It noticed a restart only if a call failed meanwhile. A new BlueZ answers as the old one did.

## Fix
Every 4 s the daemon asks the bus who owns BlueZ's name, and starts its Bluetooth again if that has changed.

## Test
`test_bluez_goes.py`: `test_after_a_crash_and_a_quick_restart_of_bluez`. It has not run against a real BlueZ.

## What it cost
One more connection to the bus, and that call.

## The independent check
The change was read, and the first cases passed again. No new attack was run.
