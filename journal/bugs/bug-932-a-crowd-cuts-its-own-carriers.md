# Bug 932: a crowd of carriers cuts its own calls

Status: fixed

**Found by:** an independent check.

## How it showed

Of 200 admins who called one depot at once, each with a revocation, 72 were cut before that was read. The depot went on trusting those keys.

## Cause

Each caller beyond 128 cut the oldest, whose first bytes were still on their way.

## Fix

[Callers wait for a place](../decisions/crowds-of-callers.md), and none is cut within its first second.

## Test

`cli/many_callers.rs`.
