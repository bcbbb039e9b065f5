# Bug 50: a stolen admin makes honest devices hang up on each other

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

On a fast link, 0 of 300 honest facts crossed in 10 meetings between two honest devices that held a stolen admin's subtree.

## Cause

The leader says `Agreed` at once for each empty part of a span, however many there are (`meeting/reconcile/leader/dividing.rs`). The follower hangs up on more than 256 waiting messages, and a thief can shape its subtree to have more such parts than that.

## Fix

None yet. The known way is to agree only a few empty parts of a span without a question, and to ask about the rest, which paces them.

## Test

Two in `meetings/stalls/bursts.rs` are expected to fail.
