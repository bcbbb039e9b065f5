# Bug 273: bundles left out the revocation of a key that is cut off

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

A leaver revoked a stolen tablet that her successor had taken over, and was then revoked herself. The root's whole and urgent bundles both lacked the tablet's revocation, so a depot that imported one and met the successor trusted the thief. A root that started again from its own export had lost it too.

## Cause

A bundle had only the revocations of keys with a live enrollment. The fix of [bug 13](bug-13-revocations-left-behind.md) had reached meetings alone.

## Fix

A whole bundle ends with the orphans that a meeting would offer (`export_orphans`, `GET /v1/export/orphans`), and its signature covers them. An urgent one has them after all other revocations, as far as there is room. It keeps a cut-off key's revocation in its place if a trusted key has signed that. `GET /v1/export` is as it was.

## Test

`CutOffKeys` and `StartingAgain` in `processes/revocations_cross/test_bundles.py`. Three tests failed before, and four controls passed.

## Tests that were replaced

Two pinned the bug, by demanding that an urgent bundle has no orphan. They now demand that the orphans come after exactly what was there before, and count them: `an_urgent_bundle_fits_its_budget_and_junk_does_not_crowd_it` and `a_notice_that_is_cut_off_is_not_exported_…`.

## What it cost

A bundle carries a revoked thief's orphans, as far as a meeting offers them and 4 MiB at most. Over 1,000 of them at first made `import` ask: [bug 294](bug-294-a-thiefs-orphans-stop-an-import.md). The bounds of bug 13 hold here too.
An app that makes a whole bundle through the API must add the new part. The bundle of an earlier release lacks it, and still counts as catching up.

## The independent check

It ran whole and urgent bundles with 1,300 orphans, the whole one into `d65c0dc` too. The honest revocation always arrived. The question that a thief can bring about is now bug [294](bug-294-a-thiefs-orphans-stop-an-import.md).
The two replaced tests are as strict, by reading: each pins the same revocations in the same first places, and the number of all.

## Since release 0.1.0

By its source, that release already exports the orphans. So only a bundle from before any release lacks them.
