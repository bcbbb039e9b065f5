# Bug 50: a stolen admin makes honest devices hang up on each other

Status: fixed

**Found by:** an independent tester of meetings.

## How it showed

On a fast link, 0 of 300 honest facts crossed in 10 meetings between two honest devices that held a stolen admin's subtree.

## Cause

The leader said `Agreed` at once for each empty part of a span, however many there were (`meeting/reconcile/leader/dividing.rs`). The follower hangs up on more than 256 waiting messages, and a thief can shape its subtree to have more such parts than that.

## Fix

The leader agrees five empty parts of a span without a question, and asks about the rest, which paces them. A span's number is used again only once the follower has answered, and so has handled all that came before. So 32 open spans leave about 192 of these messages waiting at most.

## Test

The two in `meetings/converging/stalls/bursts.rs` that were expected to fail pass unchanged.

## What it cost

A question for each further empty part. A leader of an earlier release still sends such bursts, and is still hung up on; the two get on when the newer one listens.

## The independent check

Read only, and its tests were run. An empty part that is asked about is agreed by a digest like any other.
