# Bug 146: below a fallen coordinator, some honest revocations never crossed

**Found by:** an independent check of the fix of bug 13.

## How it showed

An admin had revoked 1,500 tablets, and then fell. A depot held every enrollment, and all revocations but one. After three complete meetings with a holder it still lacked that one, and said yes once another sponsor enrolled the key. With 400 tablets it said no.
No flood was needed. A device that lacked 700 had 512 after 20 complete meetings.

## Cause

A meeting named the 256 oldest and the 256 latest below one revoked key, the same ones each time. The argument that some bound is forced does not cover this: one revocation differed, and its enrollment had paid for it.

## Fix

A group that is over its cap is also offered whole, in the pages of [bug 145](bug-145-a-flood-of-names.md). Their cuts follow from the keys, so one missing revocation makes one page differ, whatever a thief has put into other groups.
A device hears up to 16 differing pages of a group at once. If more differ, it hears 8 in about every other meeting, once it has the peer's usual pages. It still takes at most 512 of a group in one meeting, so no flood's contract has changed.

## Test

`thieves/carried/large_subtrees.rs`: three tests failed without the fix. The daemons now say no.

## What it cost

Up to 2.3 KB of tags in an offer, and up to 40 more pages in a round, of about 1 KB at most. A flood of up to 5,000 revocations whose enrollments a device already holds now crosses whole, over many meetings.

## What is left

One complete meeting leaves some behind if over 16 pages differ, or over 512 are lacking. A test is expected to fail. A group of over 128 pages, about 5,000 orphans, is offered only as before, and a thief below the same revoked key can make it so.
Some bound is forced, as in [bug 13](bug-13-revocations-left-behind.md#what-is-left). These figures are not.

## The independent check

The case was run again on real daemons, and passed. In one of 176 random pairs, a complete meeting left two of the very latest revocations of a group of 564 behind, and the next brought them. They were of one tablet's subkeys, and the places for the latest are shared down the tree, which `docs/promises.md` now says.
The other device had no page of that group, and such a group is heard only 8 pages at a time, in about every other meeting, although it had just 14. That belongs to what is left of this bug.
