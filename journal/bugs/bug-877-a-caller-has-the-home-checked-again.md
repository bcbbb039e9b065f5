# Bug 877: every caller has all unstored revocations checked again

Status: fixed

**Found by:** the simulator (seed 883005039 with `--at-home`, at the time), as `Work`.

## How it shows
A bad sector of the log keeps many revocations out of the store. Each meeting then checks all their signatures twice, for a caller that has sent 300 bytes. A full home has some 19,000.

## Cause
A meeting first tries again what the store could not take. That stopped at the first failure only if the home could not be written either.

## Fix
A meeting tries the last one, and the others only if that works. Maintenance still tries each, every ten seconds.

## Test
`a_caller_does_not_have_every_unstored_revocation_checked_again`
