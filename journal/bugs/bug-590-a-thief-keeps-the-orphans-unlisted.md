# Bug 590: a thief that stayed linked kept honest meetings waiting for the list of orphans

Status: open (stall). Each time a revocation cuts off 1,024 or more enrollments, a device searches all its revoked keys that are cut off, and meetings do not finish until it is done.

**Found by:** an independent check of the fix of bug [299](bug-299-a-meeting-waits-while-orphans-are-listed.md), which caused it.

## How it showed

A device held 40,000 revoked keys. Every 30 ms a thief enrolled an admin, had it enroll one with 1,100 keys, and revoked it. Eight of eight honest meetings were cut after 5 s. In seven an orphan stayed behind, and its key was trusted once it was enrolled there.

## Cause

Each such fall began a new search of all revoked keys, and a meeting waited until the list was that of the *latest* view.

## Fix

The list is brought up to date in passes (`ingest/orphans/list.rs`). A pass keeps one view, makes at most one search, and changes the list only when it ends. A caller waits for a list that is at least as late as the start of its wait: the rest of the pass under way, and at most one more.

- An orphan that is enrolled during the wait is put back into that caller's offer, so the offer is from every orphan that was held at the start.
- Orphans that other meetings have taken since the list was made count against the room too.
- `Held` still rests only on the list of the latest view.

## Test

`meeting/listing_tests.rs`. The thief acts each time that the waiting meeting gives up its turn.

## What it cost

A pass keeps its view's files open until it ends, and one that fails begins again. While such a thief goes on, each step of a round that needs the list (the offer, each lot of names, each message of revocations) can take two searches. Before bug 299's fix it could take one.
That is **fixed** [below](#a-fall-is-searched-by-itself).

## Measured, and left

These are the waits for one offer, on a disk in memory, in the test build:

| revoked keys | no fall | one fall | a fall behind a pass that is under way |
| --- | --- | --- | --- |
| 5,000 | no read | 13,100 reads, 9 ms | 20,500 reads, 14 ms |
| 50,000 | no read | 103,100 reads, 45 ms | 200,600 reads, 95 to 119 ms |

So a search is two reads for each revoked key. In proportion, 300,000 would take 0.3 s for one and 0.7 s for two, and more from a cold disk. It takes a stolen admin with over 1,024 keys below it, who stays linked and pays three facts for each further fall. It ends as soon as the thief stops or is revoked.
The wait is bounded, as promise 7 asks, and ends with its cause, as promise 10 does. Meanwhile it can hold up orphans from other subtrees in short meetings, against promise 11. One search would do that too, at half the size.
Since [the listing ends with the link](bug-299-a-meeting-waits-while-orphans-are-listed.md#the-listing-now-ends-with-the-link), a meeting's first wait can, by reading, take three.

Nothing was built. Two ways to pass the test were weighed:

- **Begin the pass again for a new waiter.** A pass that is nearly done is then lost to one honest fact, and a thief's meetings could restart it for ever, which is this bug as it was found. Sparing passes that someone awaits passes the test, but the second waiter still has two searches.
- **Take the list of the pass under way.** That offer lacks orphans that were held when the wait began, so a complete meeting could leave one behind. That is a wrong yes for a stall.

## A fall is searched by itself

The cause was not the number of searches, but that a fall of three facts called for a search of marks that it had not touched. A pass now looks only below the slots of the keys that have fallen since the last (`UnmarkedSearch::include_fall`).
A revoked key's last live slot can fall before it has its mark, so each pass also hands the next the keys that still lack marks.

A pass with 1,024 fallen slots, or after one with as many such keys, still goes through all that is cut off, so that its lists stay small. A thief thus pays 1,024 enrollments of its allowance for each search, which take longer to cross the standard link than the search takes. That is a large fall, and [bug 299](bug-299-a-meeting-waits-while-orphans-are-listed.md).

| test | what differs |
| --- | --- |
| `a_wait_for_the_unattached_revocations_takes_one_search_at_most` | Its mark is off |
| `a_fall_calls_for_no_search_of_the_marks_elsewhere`, `a_key_is_listed_whose_last_live_slot_falls_before_it_is_marked` | New |
| `the_wait_for_the_unattached_revocations_ends_however_many_sponsors_fall_meanwhile`, `so_does_the_work_that_a_meeting_does_in_pieces` | Their thief no longer caused any wait, which the first demands. Each fall is now of a key with 1,024 enrollments. They assert what they did |

That rest has the marked test `nor_does_a_large_fall`. A fix needs a search that takes a large fall's slots in pieces, which was not built.
