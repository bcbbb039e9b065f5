# Bug 1017: the API enrolls the request of a revoked key

Status: fixed

**Found by:** [an independent check](../checks/check-of-the-tools.md), on real processes.

## How it showed

`POST /v1/enrollments` enrolled a request that `enroll` and the bindings refuse, since it came from a revoked key.

## Cause

The library reviewed a request, but the program and the bindings each decided by a few lines of their own, and the API had none.

## Fix

`RequestReview` has the two checks, and all three call them. The API does so when it is given the `request`, in batches too, and has the same overrides. A bare consent is signed as in release 0.1.0. `listed_in` is for `--team` and for a batch, which lists its keys before it enrolls them.

## Test

`RequestsThroughTheApi` in `test_nothing_unseen.py`.
