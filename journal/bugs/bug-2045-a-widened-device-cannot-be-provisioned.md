# Bug 2045: a partial device could not be provisioned once a coordinator above it was revoked

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

## How it showed

`provision` said "this device does not keep its scope", although `keep` had only grown.

## Cause

The old store's facts were handed to the new one as an operator's. A revoked coordinator's bulletins lie outside what is kept, so they were refused.

## Fix

If the new store keeps no less, `Device::carry_over_facts` takes them as facts that were acknowledged. To pass them over would be simpler, but only `compact` may drop a fact.

## Test

`test_a_revoked_coordinators_does_not_stop_a_provision_and_is_kept` in `test_lacking_facts.py`.

## What it cost

One more commit for each batch that has such a fact.
