# Bug 30: a rescue made a team's admin an admin of everything

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A root rescued a team's admin with `enroll --role admin`, after a compaction or before her enrollment had reached it. Her new key was an admin of the whole network.

## Cause

With no old enrollment to take the scope from, `enroll` took the sponsor's.

## Fix

An admin's default scope must lie within every scope that the old key is known to have had, since a thief above it can add wider ones. If it does not, or none is known, `enroll` refuses and asks for `--scope`. In the console, choosing the role of admin empties a team that was only a guess.

## Test

`test_hurried_use.ScopeOfARescuedAdmin`, and `a_rescued_admin_does_not_get_a_scope_that_a_thief_gave_her` in `cli/fresh_keys.rs`.

## What it cost

One more option to type in those cases. A rescued device that is no admin still gets the sponsor's scope if its own is not known. An app's `enroll` is not told that it is a rescue, and its `enroll_request` needs the scope since [bug 501](bug-501-a-rescue-in-the-console-grants-more.md).

## The independent check

The reproductions pass. The console's prompt had no test, and holds: "a rescued admin is not given the sponsor's scope" in `showing.test.js`.
