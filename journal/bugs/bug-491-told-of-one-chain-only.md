# Bug 491: a refused device with two chains was told of only one

Status: fixed

**Found by:** a tester of the core, on real daemons.

## How it showed
Both sponsors of a tablet were revoked. A carrier refused it, and it went on saying yes for 8 revoked keys, one of those sponsors among them.

## Cause
`Refuse` has room for one revocation. The other chain still looked live to the tablet.

## Fix
The optional message `FurtherReasons` brings one for each other chain that was shown. If a chain is still left, because the device has over eight or the refuser is of an earlier release, [bug 490](bug-490-agreements-come-back-with-a-new-enrollment.md)'s rule ends its agreements.

## Test
`thieves/witnesses/refused.rs`: `a_device_is_told_of_each_…`, `one_with_more_chains_…` and `nor_does_one_that_an_earlier_release_…`.

## What it cost
A message that earlier releases skip. Any peer can have eight more revocations verified in vain in a meeting.
