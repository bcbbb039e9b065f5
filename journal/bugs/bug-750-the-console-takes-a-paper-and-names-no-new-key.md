# Bug 750: the console takes a paper or a code, and does not name the device's new key

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

A paper was printed for a tablet, which later moved and was stolen. The console took the paper, or a QR code of the revocation, and said nothing of the new key, which stayed trusted. By reading, `--json import` and `--json datagram` named neither earlier nor later keys.

## Cause

The fix of [bug 566](bug-566-a-paper-from-before-a-move.md) named them as advice, which `--json` does not print. The page looked only for earlier keys.

## Fix

The page looks for both. With `--json` the commands give them as warnings.

## Test

`taking a paper from before a move…` and `so does taking a QR code` in `keys-left.test.js`, and `test_json_import_warns_of_a_new_key`.

## What it cost

One search for each revoked key in the code; not measured.
