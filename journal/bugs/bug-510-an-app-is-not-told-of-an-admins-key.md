# Bug 510: an app was not told of a stolen admin's earlier key

Status: fixed

**Found by:** a tester of the clients.

## How it showed

An admin's tablet asked an app for a new key, and was stolen before it heard. The app revoked the new key and its `earlier_keys`, as the guide says. That list was empty, and the thief kept a trusted admin's key.

## Cause

The bindings left out the keys that the program names but does not end.

## Fix

They pass on the library's list as it is, with `was_admin` on each key.

## Test

`test_an_admins_earlier_key_is_named` in the bindings' `test_guards.py`.

## What it cost

`earlier_keys` gives records, not keys. It was in no release.
