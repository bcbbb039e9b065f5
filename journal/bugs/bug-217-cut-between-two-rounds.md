# Bug 217: a link that goes between two rounds of orphans leaves a meeting complete

Status: fixed

**Found by:** reading, beside the fix of bug 178. An independent check staged it.

## How it showed

In the library, a key's sponsor fell during a meeting, as in [bug 178](bug-178-an-orphan-made-midway.md), and the holder had 200 other orphans. The link went within one flight of 74 bytes. The follower reported `complete`, and lacked that key's revocation. With the link left up it came.
It was not shown on real daemons, where it needs a race and a cut at that place. Before the fix of bug 178 no cut was needed.

## Cause

By reading: if the first round outlasts all else, the follower is complete when it hears the leader's `Done`. The names that begin the second round come just behind that.

## Fix

Once all is agreed, the leader either begins the second round or says `Same`, and the follower is not complete before one of those. A flag in `Done` would not do, since the follower's `Done` can be the later one.

## Test

`so_does_one_whose_link_goes_between_…` in `thieves/revocations_cross/carried/midway.rs`, which was expected to fail, and is unchanged.

## What it cost

One small message in a meeting that has had one round of orphans, and up to a round trip before its follower is complete (not measured).

## The independent check

It tried to make an honest meeting hang or be cut, on real daemons of `54f717a4`, through a relay that delayed and split the messages. Both sides got new orphans and facts before each meeting.
In 1,229 meetings none took more than 1.3 s, and both sides always reported the same outcome. The only ones that were cut were 75 with a full disk, which gave that reason.

They had either side as leader, with: a subtree that was full on one side or both, or filled up meanwhile (256 were partial); a new or wiped device; the earlier release (150, all complete);
and facts, revocations of sponsors and meetings with a third peer at random moments. A side that refuses as `unconfirmed` was not staged, nor were more late facts than a meeting sends. The races were left to chance, and the second rounds were not counted.

**Builds from between the fix of bug 13 and this one do not mix cleanly with it**, since both announce the same feature. No release is among them. With `cdeb40f1` as leader, the follower reported `cut` in 8 of 13 meetings, since no `Same` came.
As follower, that build was complete, but in 18 of 23 said that its peer had broken the protocol.

By reading only: once the leader has said `Same` it begins no further round, even if a sponsor falls or a subtree is left out while it awaits the last acknowledgements. The next meeting with a holder brings that orphan.

## Ended

The last case is ended with [bug 178](bug-178-an-orphan-made-midway.md#two-falls-in-one-meeting).
