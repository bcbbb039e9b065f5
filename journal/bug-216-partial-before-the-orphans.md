# Bug 216: a meeting is called partial before any orphan has crossed

**Open.** **Found by:** reading, beside the fix of bug 177. An independent check staged it.

## How it showed

On real daemons, one side held 450 new enrollments of one team, and an orphan of another. A relay cut the link after 8 or 10 KB. Three of five such meetings were `partial`, and named only the first team's admin. The orphan's key was still unknown on the other side. A whole meeting brought it.
[Promise 2](../docs/promises.md#2-a-complete-meeting-leaves-the-same-accepted-facts-and-the-same-verdicts) gives a partial meeting the same revoked keys outside the subtrees that it names. If a live sponsor then enrolls the key, a yes can follow as in [bug 13](bug-13-revocations-left-behind.md).

## Cause

The orphans cross once the leader has stopped asking, and `Exchange::owes_orphans` owes none before that.

## What is left

No fix was tried, for lack of time. Owing them from the start would call most meetings that end early `cut`, and the same flag decides which revocations count as shared with the peer.

## Test

`a_partial_meeting_brings_an_orphan_…` in `thieves/carried/midway.rs` is expected to fail.
