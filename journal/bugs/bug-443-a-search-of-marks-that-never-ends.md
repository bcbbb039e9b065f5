# Bug 443: beside a thief's revoked subkeys, short meetings are always cut

Status: open (stall). If a thief has revoked over ten thousand subkeys in a full subtree, short meetings can always end as `cut`. Fewer are enough on a weak link, or with a peer of release 0.2.0. Answers and honest facts are not held up.

**Found by:** an independent check of the fix of bug 441, with real daemons. That fix brought it. **Partly fixed.**

## How it showed

A stolen tablet left the same 9,000 to 20,000 revoked subkeys on two devices, 400 more on one of them, and filled the other. The one with room lacked no revoked key, yet all of 18 meetings of 3 s were `cut`. A meeting needed 9.5 s to end `partial`. And neither device showed that another team's revocation had reached the other.
Answers and honest facts were not held up.

## Cause

Marks that only the side with room has keep the parts of its search unlike for good. Each part costs a round trip, and nothing is remembered between meetings. While any search was open, a meeting also withheld whom its revocations had reached.

## Fix

A search or a survey no longer withholds that, since it lies only where nothing counts as agreed.

The `cut` stayed open [at first](#several-questions-at-once). The searcher could remember the peer's fingerprints of the parts in which it lacked nothing, which needs a salt that outlasts a meeting. Undoing the fix of bug 441 would bring back a wrong yes, which is worse. Revoking the tablet ends it.

## Test

`a_search_that_is_cut_does_not_hide_…` in `meetings/same_facts/no_room/full_carrier.rs` fails without the fix.

## Measured, and left

The time until a meeting ends `partial`, on the standard link:

| revoked subkeys on both | more on the one with room | every meeting | once the tablet is revoked |
| --- | --- | --- | --- |
| 3,000 | 400 | 1.6 s, 101 KB | 0.7 s |
| 6,000 | 400 | 2.7 s, 129 KB | 1.0 s |
| 12,000 | 20 | 2.6 s, 108 KB | 0.9 s |
| 12,000 | 400 | 6.4 s, 191 KB | 1.1 s |

It does not end by itself. But each cut meeting brought another team's new key, and gave a yes for it. The device refused about the full team and about unknown keys after the cut meetings and the partial ones alike, since its only witness was full there.
So the marks that are searched lie in a full subtree, which is limit E, and no answer differed from that after a `partial`. What is left is the word `cut` and the airtime, and no breach of promises 10 or 11 was seen.

Nothing was built. A peer takes only one question at a time, so asking ahead changes the wire. Remembering parts needs a salt that outlasts a meeting, against which a thief could grind marks. And `partial` before the search has ended would say that no revoked key is lacking, which is bug 441.

## Several questions at once

The time was nearly all round trips, about a hundred for 12,000 marks. Where both sides offer feature bit 7, up to 16 questions may now be open. The window grows by one for each list that brings nothing, and falls to one when a list does bring something, so a thief's crowd still takes turns with another tablet's keys.
A search is through only when a question has followed its last request, as before.

`short_meetings_end_partial_beside_marks_that_stay_unlike` has lost its mark. `marks_that_were_not_asked_about_or_are_too_many_end_the_meeting` now sends 17 questions, where it sent 2.

**Cost.** Sixteen lists are 33 KB, so a revocation that is signed during the search can wait 0.3 s longer on the standard link. A link whose opening was slow keeps to one question. The open spans count against the meeting's memory.

**What is left.** The lists still take 8 bytes for each mark in every meeting. By arithmetic, 3 s of the standard link carry those of about 25,000, and a stolen admin can make more. Slow links and peers of 0.2.0 search as before. The marked test is `and_so_do_they_on_a_weak_link`.
