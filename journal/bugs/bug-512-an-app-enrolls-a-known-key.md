# Bug 512: an app enrolled a cut-off key again, unasked

Status: fixed

**Found by:** a tester of the clients.

## How it showed

An admin was revoked, and the thief of a tablet below her answered an app's invitation with the same key. The app enrolled it, and a root's roster let it in. After `compact` no call could even tell the key from a fresh one.

## Cause

The guard of bugs 35 and 182 was in the program alone.

## Fix

The rule is now the library's (`Standing::may_be_enrolled` and `before_compaction`), and the program uses that. The bindings' `enroll` and `enroll_request` call `Device::check_is_new`, and throw `KnownKey` unless given `even_if_known`. No word helps a revoked key.

## Test

`KnownKeys` in the bindings' `test_guards.py`, and `ownerIsAsked` in Kotlin.

## What it cost

An app that is a second sponsor must say `even_if_known`. One that repeats an enrollment gets `KnownKey`, and can go on to `credentials`. `enroll` of the Rust library and of the local API still signs what it is given.
