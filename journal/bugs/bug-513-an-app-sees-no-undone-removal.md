# Bug 513: an app never saw the flag on an undone removal

Status: fixed

**Found by:** a tester of the clients.

## How it showed

Two apps edited a roster while apart, and one undid the other's removal. A daemon flagged it ([bug 31](bug-31-a-removal-made-while-apart.md)). In the apps `brought_back` was always empty.

## Cause

The bindings had only the list of versions with two lists, and neither of the library's lists that carry the flag.

## Fix

They have `flagged_conflicts` and `unsettled_conflicts`, the same calls that the daemon makes. The guide says to show them.

## Test

`UndoneRemovals` in the bindings' `test_guards.py`.

## What it cost

Two more calls. An app that shows only `conflicts` must change to get the flag.
