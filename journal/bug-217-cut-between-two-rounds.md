# Bug 217: a link that goes between two rounds of orphans leaves a meeting complete

**Found by:** reading, beside the fix of bug 178. An independent check staged it.

## How it showed

In the library, a key's sponsor fell during a meeting, as in [bug 178](bug-178-an-orphan-made-midway.md), and the holder had 200 other orphans. The link went within one flight of 74 bytes. The follower reported `complete`, and lacked that key's revocation. With the link left up it came.
It was not shown on real daemons, where it needs a race and a cut at that place. Before the fix of bug 178 no cut was needed.

## Cause

By reading: if the first round outlasts all else, the follower is complete when it hears the leader's `Done`. The names that begin the second round come just behind that.

## Fix

Once all is agreed, the leader either begins the second round or says `Same`, and the follower is not complete before one of those. A flag in `Done` would not do, since the follower's `Done` can be the later one.

## Test

`so_does_one_whose_link_goes_between_…` in `thieves/carried/midway.rs`, which was expected to fail, and is unchanged.

## What it cost

One small message in a meeting that has had one round of orphans, and up to a round trip before its follower is complete (not measured).
