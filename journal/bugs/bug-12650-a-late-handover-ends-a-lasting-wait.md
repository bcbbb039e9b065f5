# Bug 12650: a late handover, or a liar, ended the wait for verified revocations

Status: fixed.

**Found by** a test that failed during the work on [bug 3](bug-03-tight-disks-and-crowds.md), and by reading beside it. Both cases are older than that work.

**How it showed.** A device had verified more revocations than a full team had room for, and awaited them without a time limit. It said yes for those keys in two cases:

1. The team's sponsors were revoked, and a successor enrolled the admin only in a later meeting. The entry was dropped in between, since its key was not trusted then.
2. A stolen tablet of another team reported too many revoked keys in over 64 made-up subtrees of that team. The full list replaced all the team's entries by one that ends by time.

**Fix.** An entry whose subtree is cut off from above now stays for a period, as one that rests on a peer's word does. It stops no answer unless its key is trusted again. And a full list first merges the entries that end by time.

**Tests.** `so_does_a_wait_for_verified_revocations_which_lasts` and `a_liars_many_reports_end_no_wait_for_verified_revocations`, in `thieves/witnesses/second_sponsors.rs`.

**Cost.** No refusal that the device did not give before the handover. A successor who comes more than a period late still ends the wait, which is a part of [bug 13](bug-13-revocations-left-behind.md).
