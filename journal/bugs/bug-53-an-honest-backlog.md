# Bug 53: an honest backlog never crosses the poor link

Status: fixed

**Found by:** an independent tester of meetings.

## How it showed

With no thief, 0 of 700 differing facts crossed in 100 meetings of 3 s on the poor link.

## Cause

Up to 1,280 differing items shared one sketch (`meeting/limits.rs`), and no fact moves until all of it has come. On that link it takes longer than the meeting.

## Fix

- After an opening of 400 ms or more, the follower sketches at most 384 differing items. That is enough for meetings of 3 s.
- No one size fits every meeting, so **a search that is cut goes on in the next** (`meeting/reconcile/leader/resuming.rs`). For each of its last 64 peers the leader remembers up to 16 spans: those that follow from a failed sketch, or any that differ if no fact has crossed.
  It asks about them at once, and has the first question divided so that no long sketch comes before their answers. A span that has had a whole meeting in vain is divided. Subtrees share the places in turn.
- With always 16 spans, meetings of 1.5 s on the poor link stayed at 16 of 700 facts for 3,000 meetings: the questions filled them. So the number is halved after such a meeting.

What is remembered decides only what is asked. The wire is the same.

| 700 differing facts | meetings | of which moved no fact |
| --- | --- | --- |
| poor link, 3 s | 26 | 3 |
| poor link, 2 s | 162 | 110 |
| poor link, 1.5 s | 704 | 586 |
| weak link, 0.5 s | 188 | 133 |

So not every meeting moves a fact: some only take the search further.

This caused [bug 190](bug-190-a-search-that-never-lets-go.md). Since then a search goes on only in every other meeting, and that entry has the new figures.

## Test

In `meetings/converging/stalls/honest_backlog.rs`, `seven_hundred_differing_facts_cross_on_the_poor_link` passes unchanged. New are one test for the first meeting and one for very short meetings.

The one for the first meeting was seen to fail without the limit of 384, and the one for very short meetings when no cut search was remembered.

## What it cost

After a slow opening, a difference of over 384 takes a round trip or two more. So does the meeting after one that was cut in vain. Up to about 1 MB of memory, which a restart forgets.

## The independent check

It found bug 190, and no wrong agreement. By reading, what is remembered is only ever asked or divided, and an agreement needs sums that are taken in that meeting.
Pairs of devices had 40 meetings each of random lengths, with new and huge facts, revocations, compactions and wipes in between: 600 pairs before that fix, and 176 with it. No meeting ended in a fault of the protocol or the store. In the 176, the two held the same live facts after each complete meeting. Orphans differed where a signer's room was full, and once otherwise ([bug 146](bug-146-a-large-dead-subtree.md#the-independent-check)). Repairs and lying peers were not among these.
On real daemons 700 differing facts made progress in meetings of 3 s beside the earlier release, with either side listening, and a long meeting was then complete. In meetings of 1.5 s none of them crossed in ten, with either release; a revocation crossed at once.
The change to `planted/unconfirmed-witness.patch` is to its context only.
