# Bug 890: a revoked root hides another root's undone edit

Status: fixed

**Found by:** `stories.py`, in four stories, with seeds 8934007, 8935006, 8936009 and 8936013. It was never released.

## How it showed

A root added or dropped a member, another admin's edit undid that, and nothing was flagged. In each story some other root had been revoked. The revoked root's own edits could count in the same way.

## Cause

Whether an edit is live was worked out once for each `via`. Every root signs with the network's id there, so the first root's edit decided for all.
We first suspected the wipes and restores in those stories. That all four signers were roots led to the cause.

## Fix

`View::mentions` tells the roots apart by their keys. That costs one read for each mention by a root.

## Test

`one_roots_revocation_neither_hides_anothers_undone_edit_…` in `library/trust/edits_apart.rs`.
