# Bug 23: a revocation that came before its key's enrollment was not passed on

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A device that started from a bundle, or from its second copy after a wipe, refused the stolen key. But `export --urgent`, `list revocations` and the radio all left that revocation out.

## Cause

Those read two lists of the revocations of roots, admins and devices. A revocation was put on them only as it arrived, and only if its key was then known in such a role. In a bundle the revocations come first.

## Fix

The first enrollment that shows a revoked key to be an admin or a device now lists the revocation (`store/indexer.rs`).
The lists are part of the index, so the store has a new format, 14, and the index of an earlier store is built again from its log when it is opened.

## Test

`answers/late_enrollments.rs`, unchanged. `library/frozen/conversion.rs::a_revocation_that_an_old_index_left_out_is_listed` opens such a store, which the old code made. It failed before the fix.

In the same file, the stores of formats 12 and 13 are converted with a kill, a power loss, an error and a full disk at each step. None loses a fact.

## What it cost

The first start after the upgrade converts the store, and an earlier release refuses it from then on.

## The independent check

Without the fix, both tests of `late_enrollments.rs` and that of the old index fail. The earlier release refuses a converted store with a clear error, and changes no file. Nothing broke.
