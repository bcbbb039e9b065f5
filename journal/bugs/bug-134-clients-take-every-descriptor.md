# Bug 134: a thousand idle clients of the API shut out every carrier

Status: fixed

**Found by:** an independent tester of the clients and connectors.

## How it showed

Under the usual limit of 1,024 open files, 1,100 idle connections kept a carrier's call from being accepted, and the device went on trusting the thief. A revocation that came over one of them was acknowledged with one copy, and a wipe forgot it.

## Cause

The API accepted connections until no descriptor was left. The second copy and the spare are both opened by name for each write.

## Fix

The daemon raises its limit to 65,536, or as far as it may, and the API's clients get half of it. The library keeps the spare's file open, and uses that descriptor when it can get no other.

## Test

`processes/bounded_floods/test_descriptors.py`. Its five tests fail without the fix, and its controls pass.

## What it cost

The API's guide promised any number of connections, which no process can keep. Beyond half the limit they now wait. A device holds one more descriptor.

## The independent check

A real daemon with a hard limit of 256 got idle connections on the console's port and on the peers' until they were no longer taken. It held 212 descriptors, and a carrier's meeting still brought the revocation.
