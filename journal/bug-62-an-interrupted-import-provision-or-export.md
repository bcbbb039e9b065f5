# Bug 62, the rest: an interrupted `import`, `provision` or `export`

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

At full size, an import that was ended every 6 s and begun again stopped gaining. An interrupted `provision` left `store.new` behind, and an `export` that ran out of room left half a bundle, so the disk stayed full.
[A killed `found` or `join`](bug-62-a-killed-found-or-join.md) is fixed.

## Cause

An import sends every part again, from the first. Only the next `provision` removes `store.new`. An export writes straight to the file that it was given, and leaves it if it fails.

## Fix

None yet. The known ways are to remember how far a bundle was taken, to clear `store.new` at a start, and to remove a bundle that could not be finished. After the swap `store.new` is the old store, so leftovers that may hold facts are to be moved aside.

## Test

Three in `processes/test_interrupted.py` are expected to fail. `Filling` in `full_size/test_short_runs.py` is the first case, outside the test command.
