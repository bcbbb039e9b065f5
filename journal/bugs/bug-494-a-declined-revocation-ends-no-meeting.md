# Bug 494: a declined revocation did not end the thief's meeting

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
A thief was in a meeting with a depot whose full disk then declined its revocation. It still got all 220 facts.

## Cause
`watch_peer` looked only at the store, and only when the log had grown.

## Fix
It asks the declined keys too, at every step. That costs a lookup in memory.

## Test
`thieves/witnesses/refused.rs`: `a_declined_revocation_ends_…`.
