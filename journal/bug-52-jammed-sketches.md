# Bug 52: two ground ids keep a roster out

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

A thief signed two facts whose ids fall in the same cells of a sketch, which took 11 s. The roster that drops the thief then did not cross in 100 short meetings.

## Cause

The cells of an id are the same in every meeting (`store/sums/sketch.rs`), so the pair jams every sketch that holds it. Each level of the tree then costs five round trips, and the next meeting begins the same search again.

## Fix

None yet. The known way is to move what can still be read from a jammed sketch, and to search for the rest afterwards. With a draft of that, one saved flood took 2.06 s against a limit of 2 s, so it needs more work.

## Test

Three in `meetings/stalls/jammed_sketches.rs` are expected to fail.
