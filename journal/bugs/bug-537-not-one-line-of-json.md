# Bug 537: `--json` printed no line for an RSA key, and two for a revocation without its picture

Status: fixed

**Found by:** a tester of the clients.

## How it showed

`--json authorized-keys` printed nothing for a key that is not Ed25519. `revoke --qr-file` with a path that cannot be written printed its result and an error, and exited with 2, although the key was revoked.

## Cause

An early return gave only advice, which `--json` silences. And the picture's error was the command's.

## Fix

The first prints a denial, as `unknown`. The second warns on stderr and exits with 0: to try the path first would let a missing stick hold up a revocation.

## Test

`OneLine` in `processes/honest_refusals/test_json_in_and_out.py`.

## What it cost

A script that needs the picture must look for the file.
