# Bug 217: a link that goes between two rounds of orphans leaves a meeting complete

**Open.** **Found by:** reading, beside the fix of bug 178. An independent check staged it.

## How it showed

In the library, a key's sponsor fell during a meeting, as in [bug 178](bug-178-an-orphan-made-midway.md), and the holder had 200 other orphans. The link went within one flight of 74 bytes. The follower reported `complete`, and lacked that key's revocation. With the link left up it came.
It was not shown on real daemons, where it needs a race and a cut at that place. Before the fix of bug 178 no cut was needed.

## Cause

By reading: if the first round outlasts all else, the follower is complete when it hears the leader's `Done`. The names that begin the second round come just behind that.

## What is left

No fix was tried, for lack of time. `Done` would have to say that a further round follows. The next meeting with a holder brings the revocation.

## Test

`so_does_one_whose_link_goes_between_…` in `thieves/carried/midway.rs` is expected to fail.
