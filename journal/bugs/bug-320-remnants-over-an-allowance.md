# Bug 320: an allowance kept acknowledged facts from being rebuilt

Status: fixed

**Found by:** an independent check of the fix of bug 207.

## How it showed

A daemon with a team allowance of 150 KB had acknowledged 400 rosters of one team from its operator, whose facts are kept beyond an allowance. It lost a sector of enrollments together with its index and its card files.
Once the enrollments were back it held 231 of the rosters, and did not look for the rest again. With the usual allowance it held all 400. What was cut off did not come back either.

## Cause

A rebuilt record was taken as a peer's fact, since a thief may have planted it (`ingest/remnants.rs`). One that was declined counted as done. Promise 6 has no such limit.

## Fix

It is taken as the operator's: verified and judged, but stored as excess if it does not fit, and also if it is cut off. The repair does no less for the records that it can read, and pending facts are released so too.

## Test

`nor_if_their_subtree_is_over_its_allowance` and `nor_if_they_are_cut_off` in `library/store/faults/only_copies.rs` were seen to fail without the fix. `an_undecodable_record_with_a_false_signature_is_not_taken` guards against a fault of the fix.
With the real daemon, all 400 came back.

## What it cost

Well-signed facts that a thief has planted inside a fact of its own are stored beyond its allowance, if just that fact is damaged and the index is rebuilt. They are bounded by the bytes of the damaged facts, times about five.

## The independent check

It ran the daemons again, and all 400 came back. It planted no record, and only read this: a planted record does get past an allowance, as the cost says, but only from bytes that lie in a gap. Those include a thief's own remnants, whose members without cards are its to choose, so the fact itself need not be damaged.
Each is still verified and judged, is stored once, and is refused on a full disk. A thief can make no gap. The check found bugs [371](bug-371-an-answer-before-the-remnants.md) and [372](bug-372-a-compaction-drops-remnants.md) nearby.
