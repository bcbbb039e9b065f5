# Bug 2502: an app's paper left the device's earlier keys trusted

Status: fixed

**Found by** an independent review of the known bugs. **Fixed.**

## How it showed

After the paper of a tablet that had moved was imported, its old key was still trusted. The program's paper ends both.

## Cause

`Device.paper` signed only the plan that it was given.

## Fix

It also signs for the earlier keys that this device can end alone.

## Test

`test_a_paper_covers_the_earlier_key_unless_that_was_an_admins` in the bindings' `test_guards.py`.

## What it cost

Such a paper is longer, by a revocation and a notice for each key.
