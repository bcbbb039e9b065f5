# Bug 873: a revocation that an operator handed to a failing disk is never stored

Status: limit A: the judge was wrong

**Found by:** the simulator (seed 873001165 with `--wide-damage`, at the time), as `RevocationDeclined`.

## How it shows
An operator hands in 250 revocations below one admin, and a write fails, so the call does. Once the disk works and maintenance has nothing left to do, one of them is still not in force. It was never acknowledged, and no yes was seen.

## Cause
The judge was wrong. The 250 are more than their sponsor's fifth of the simulator's home of 128 KiB, so only the names of the last were kept. Those keys were doubted, also after a restart, and nothing had been acknowledged: limit A.

## Fix
The judge no longer demands that maintenance stores the revocations of a failed call, if they and those that the device holds exceed their share. It still forbids a yes for their keys.

## Test
`keys_beyond_a_teams_share_get_no_yes_until_their_revocations_come_again`
