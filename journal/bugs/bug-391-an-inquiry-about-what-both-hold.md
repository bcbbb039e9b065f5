# Bug 391: one orphan kept short meetings beside a large dead subtree from completing

Status: fixed

**Found by:** an independent check of [the inquiry](bug-146-a-large-dead-subtree.md#the-inquiry), which caused it.

## How it showed

A fallen admin had enrolled 15,000 tablets, and revoked 6,000. Five real daemons held all of that, and each had one other orphan of its own. None of four meetings of 3 s with new peers on the poor link was complete, and the same two needed nine.
Before the inquiry was added, all were complete. A meeting had grown from 4 KB to 29 KB each way.

## Cause

The offer was not whole, and `More` had a digest of all orphans. So a difference anywhere had each side ask about 8,192 dead keys, although both held every orphan that was not named.

## Fix

That digest now covers only the groups of which not all orphans are chosen. Every other orphan is named, or lies in a chosen page, and those are all heard. A device with the same digest holds all the rest, and asks nothing.
Pages of strangers are no exception: a device that skips them always asks, whatever the digest and whatever it remembers. A list that found nothing now also stays remembered when the peer's small groups change.

## Test

`one_orphan_beside_a_large_dead_subtree_…` in `meetings/converging/stalls/orphan_names.rs` fails without the fix. `a_peer_is_asked_whenever_its_large_groups_have_changed` in `thieves/revocations_cross/carried/inquiries.rs` guards the rule. On the daemons every meeting is complete again.

## What it cost

The digest in `More` means something else. It has not been released.

Where the large groups themselves differ for good, by what a thief has left in them, the inquiry is still made with each new peer. That is [what is left of bug 145](bug-145-a-flood-of-names.md#what-is-left), and the inquiry has made it worse: up to 24 KB more each way.

## The independent check

Two real daemons held 13,000 dead keys of one admin, nearly 12,000 of them revoked, and 480 orphans of another. Seven times one of them got a further orphan, in the large group or the small one, as dialer or as listener. Each crossed in one complete meeting.
The rest was only read: the same digest means the same keys in the groups that are chosen in part, and every other orphan is chosen. No way to leave one behind was found. Short meetings and pages of strangers were not run.
