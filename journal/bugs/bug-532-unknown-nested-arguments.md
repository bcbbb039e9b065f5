# Bug 532: unknown arguments in nested objects were ignored

Status: fixed

**Found by:** a tester of the clients.

## How it showed

`POST /v1/enrollments` with `scope` inside `consent` signed an admin of the whole network. Unknown fields also passed in guardians, cosignatures and a bundle's `start`.

## Cause

The fix of bug 46 had left out the types that are responses as well as arguments.

## Fix

They refuse unknown fields too. `Prefer: labels` adds a field to a response, so that one is dropped from a consent, a cosignature, a plan or a start that is handed back. A plan with it was refused before.

## Test

`NestedArguments` in `processes/honest_refusals/test_json_in_and_out.py`.

## What it cost

These four types cannot gain a field in a response without breaking the Rust client of this release.
