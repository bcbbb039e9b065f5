# Bug 146: below a fallen coordinator, some honest revocations never crossed

Status: fixed.

**Found by:** an independent check of the fix of bug 13.

## How it showed

An admin had revoked 1,500 tablets, and then fell. A depot held every enrollment, and all revocations but one. After three complete meetings with a holder it still lacked that one, and said yes once another sponsor enrolled the key. With 400 tablets it said no.
No flood was needed. A device that lacked 700 had 512 after 20 complete meetings.

## Cause

A meeting named the 256 oldest and the 256 latest below one revoked key, the same ones each time. The argument that some bound is forced does not cover this: one revocation differed, and its enrollment had paid for it.

## Fix

A group that is over its cap is also offered whole, in the pages of [bug 145](bug-145-a-flood-of-names.md). Their cuts follow from the keys, so one missing revocation makes one page differ, whatever a thief has put into other groups.
At first a device heard them only if at most 16 differed, and took at most 512 of a group in one meeting. So a complete meeting still left 188 of 700 behind.

Now only what crosses **in vain** is bounded by the meeting. An orphan is **paid for** if the device holds an enrollment of its key: that was charged to the sponsor's allowance, and can be used once.
A device takes each of those that it hears of, and each earns 8 more pages. It starts with 16 pages of a group if it has any of them, and otherwise with 8 in about every other meeting. Of those that are not paid for it takes 512, as before.
Of a group that does not fit an offer, the 4,096 most needed are offered, shared down the tree. Before, a thief below the same key could take the pages away from all of it.

## Test

`thieves/revocations_cross/carried/large_subtrees.rs`: three tests failed without the first fix. The daemons now say no. `one_meeting_brings_all_of_them` was expected to fail, and is unchanged. The three behind it are new.

### Tests that were replaced

**These are looser in one respect**, and an independent check is below. They held a meeting to 512 orphans from below one key even where the enrollments were held. That contradicts `one_meeting_brings_all_of_them`, which plays the same case, and frozen promises B1 and B16.
It bounded no total either, since further meetings brought the rest.

| test | now |
| --- | --- |
| `further_meetings_bring_all_of_them` | `only_an_enrollment_that_is_held_buys_more_…`: the 700 must cross at once, and in each of 20 meetings at most 512 of 1,300 others |
| the flood search's `beyond_one_meeting`, and the lab's `count_needless_revocations` | They do not count the first revocation of a key that the receiver held an enrollment of beforehand. All else counts as before |
| `orphans_are_excused_only_if_offered_…` | It shows the bound of 512 with keys that are not paid for |

## What it cost

Up to 2.3 KB of tags in an offer, and up to 40 more pages in a round, of about 1 KB at most. Up to 256 where orphans that are paid for turn up.
A thief that had put enrollments on a device before it was revoked can have their revocations cross in one meeting, where it took ten: up to about 5,000 for a group, which is 1.2 MB. They cross last, and once. No meeting with their holder is complete until they have.

## The inquiry

That still left paid orphans behind: in a group of over about 5,000, which was offered in part, and behind more than 16 pages that differ by a thief's.
Pages of tags would have mended only the first. Both come from going through the giver's list, which a thief makes as long as it likes. So the question is now turned round (`meeting/orphan_inquiry.rs`).

A device that has left a page unheard, or is told that the offer is not whole, lists its **dead keys** that are not revoked (`ingest/orphans/dead_keys.rs`). It sends a salted hint of 3 bytes for each, 1,024 at a time, and the peer names those of all its orphans that match. A hint that matches by chance costs one name, and hides nothing.
It stops after 8 lists that find nothing. The keys known longest take turns with all as shared down the tree, so a thief's dead keys push back neither older ones nor those of another subtree.
A list that found nothing is remembered with the peer's key and the digest of its large groups, so short meetings go on where the last one ended. Nothing that is not paid for crosses this way.

`one_meeting_brings_more_than_an_offer_has_pages_for` was expected to fail, and is unchanged. `thieves/revocations_cross/carried/inquiries.rs` is new: its three tests of a missing revocation fail with the inquiry taken out. The simulator and the flood search count a key in `Found` as offered, and `frozen/wire/orphans.rs` has the three new messages. No limit was changed.
Its independent check is [below](#the-check-of-the-inquiry).

It costs up to 24 KB and 8 round trips in vain, in a meeting that leaves orphans unheard, and a walk through the dead enrollments if those may have changed. A device keeps 8 bytes for each dead key and each orphan. A peer may now ask for any orphan once, offered or not.
As many paid orphans as a device holds dead enrollments can cross in one meeting, up to 65,536, and only once.

## What is left

- A device with over 8,192 unrevoked dead keys may not ask about one that is neither among the oldest 4,096 nor within its subtree's share. If the peer's pages do not show it either, it stays behind until [a meeting draws it](#further-meetings-name-others). `one_behind_more_dead_keys_than_are_asked_about` is expected to fail.
  **Some such bound is forced.** A thief can choose both lists, and neither travels. To learn whether two sets share a member takes bits in proportion to the smaller, also with chance. Without a bound, a revoked thief would add its whole allowance to every meeting.
- An orphan that is not paid for crosses only within the bounds of [bug 13](bug-13-revocations-left-behind.md#what-is-left). In a large group that may take a further meeting, and beyond about 5,000 the same 4,096 are offered each time.

Refusing in place of that was rejected. The device would have to give no yes for a key that it knows from below the fallen one, on a peer's word that it has more. Any live thief could say that of any dead subtree, and only that peer could end the refusal.

## The independent check

This was of the first fix. The case was run again on real daemons, and passed. In one of 176 random pairs, a complete meeting left two of the very latest revocations of a group of 564 behind, and the next brought them. They were of one tablet's subkeys, and the places for the latest are shared down the tree, which `docs/behaviour.md` now says.
The other device had no page of that group, and such a group is heard only 8 pages at a time, in about every other meeting, although it had just 14. The inquiry now brings such ones, if they are paid for.

The second fix was attacked on real daemons. One meeting brought all of 4,200, but it had caused [bugs 312 and 313](bug-312-paid-orphans-go-first.md). By reading, it leaves the bounds on a disk as they were, and each orphan that is paid for crosses once.
The replaced tests were read against the new rule, and are as strict as that. The judges excuse only the first revocation of a key whose enrollment the receiver held before the meetings.

## The check of the inquiry

It had caused bugs [390](bug-390-dead-keys-are-listed-in-every-meeting.md) and [391](bug-391-an-inquiry-about-what-both-hold.md), both of them stalls.
Real daemons held random parts of up to 14,000 enrollments and revocations below three fallen admins, some with a flood of strangers besides. In 36 meetings before those fixes and 40 after them, each was complete and left no paid orphan behind.
With such a subtree on one side, meetings with the earlier release were complete whichever dialed, and swapped the revocations of live keys.
The bounds on a lying peer were only read: 64 lists each way in each of two rounds, and nothing is taken that was not asked about.
The judges now count a key in `Found` as offered. They were read, and are as strict as for a key in `Names`: it must still have been asked for on that link. `frozen/wire/orphans.rs` only gained messages, and the two tests that lost their marks are otherwise unchanged.

## Further meetings name others

An offer that is not whole now also names 256 of the orphans that it leaves out, from a place that the salt picks (`UnattachedOffer::drawn`). The peer takes those of whose keys it has an enrollment. So none of those stays behind for good. With 9,000 in one group it takes about 20 meetings, and a thief's flood makes that more.

It costs 2.5 KB in such a round, and no refusal. The test is `further_meetings_bring_one_behind_…`. It does nothing for a key that the peer has never heard of, as in bugs 13, 481, 3100 and 3101: those are held to a room.

## Why it stays open

[A design that ends it](../rejected/origins-and-closings.md) failed its review, as did five smaller changes. That entry also has the times in which gossip heals it.

## No bound on the question

The argument above shows only that the cost must grow with the smaller list. It does not force a wrong yes. [The cross-check](../decisions/cross-check.md) now covers every key that the inquiry leaves out, in one meeting or in several short ones. It is outside what agreements and catching up wait for, so a revoked thief's allowance costs airtime and no refusal.

`one_behind_more_dead_keys_than_are_asked_about` has lost its mark, and is otherwise unchanged. With a peer of release 0.3.0 the old bound holds.
