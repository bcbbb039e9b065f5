# Bug 754: an app rescues a key that was revoked while the admin compared keys

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

A thief asked an app for a rescue, and `read_request` passed. A meeting then brought the tablet's revocation. `enroll_request` signed all the same, and the thief's new key was trusted.

## Cause

Only `read_request` looked at the old key. The program has looked again since bug 35.

## Fix

`enroll_request` makes the same checks, and has its own `even_if_revoked`.

## Test

`test_a_rescue_needs_a_persons_word_if_the_key_is_revoked_after_the_request_was_read` in the bindings' `test_guards.py`.

## What it cost

An app that rescues a revoked key must say so in both calls.
