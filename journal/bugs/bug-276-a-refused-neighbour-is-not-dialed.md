# Bug 276: a neighbour that had been refused was not dialed once it was enrolled

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

A tablet waited beside its admin, who refused it, so her pauses doubled. She enrolled it, and did not dial for a minute. The documents promise 2 s.

## Cause

New facts brought forward no peer whose last try had failed, and a refusal counted as that.

## Fix

They bring forward a listed or found peer that was refused. A neighbour that was only heard by radio still waits, until this device next changes its address: strangers could otherwise hold the radio.

## Test

`other_facts_go_soon_to_a_peer_that_was_refused_…` in `transport/schedule/tests.rs`. It fails without the fix.

## What it cost

While facts keep coming, a refused peer is dialed every 2 s, from the places of the absent ones.

## The independent check

The case was run again on real daemons: it fails before the fix, and passes with it. By reading, a revoked thief that is dialed in this way takes no place from a peer that is present.
