# Bug 299: after a flood, a short meeting waits while the orphans are listed

Status: open (stall). After the revocation of an admin who has thousands of revoked keys below her, a device needs some seconds to list those keys. Short meetings in that time are reported as cut, though other facts still cross.

**Found by:** playing the twelve scenarios, shortened, at `64cc276a`. They had last been played at `fe23e1f`, before the fix of bug 13, with no violation.

## How it showed

Four scenarios had six violations between them. Those that were printed are meetings of 2 s that were cut, where `complete` or `partial` was expected, with honest facts left behind. Three were played again as written, but for their audits, at `ba525c28`:

| scenario | what happened |
| --- | --- |
| `buried` | The meeting after the revocation of a coordinator, with 50,000 revoked puppets below it, moved 3 KB and took 2.2 s. The revocation crossed in 48 ms, and its notice did not |
| `dead-floods` | The first meeting after a flood moved 8 KB in 2.7 s, and none of 99 honest facts. The device then refused as stale. The next meeting was complete. A later one took 7.6 s |
| `docked-device` | No violation this time |

`floods`, which had two, was not played again.

## Cause

The list of orphans was brought up to date in one go, inside the first meeting that needed it. Since [bug 216](bug-216-partial-before-the-orphans.md) that is before the facts have crossed.
After a start or a large fall that goes through every revoked key and every mark, 300,000 of each in these worlds, and then reads each orphan. So a restart was enough, with no flood of revocations: `docked-device` failed so.

## Fix

- The work is done in pieces, each in the latest view, and anyone goes on where the last one ended (`ingest/orphans/list.rs`). Maintenance does it, and makes a long offer ahead (`upkeep.rs`).
- While a meeting has anything else to do, it spends 512 reads on that, and 16 for each new fact. If the list is then behind, it tells a `Held` that matches nothing, so the meeting is not partial.
- The first round waits until the offer is ready, or nothing else is left to send. The meeting then does the rest itself, and lets others take turns. It is not complete before that round, as before.
- The search for dead keys starts from the revoked roots, admins and devices, not from every revoked key, and lets others take turns too.

Nobody is shown a list that is behind, so no outcome rests on one.

This caused bugs [590](bug-590-a-thief-keeps-the-orphans-unlisted.md) and [591](bug-591-maintenance-spins-beside-a-failing-copy.md). Since the first, the pieces of one pass share one view.

## Test

In `thieves/revocations_cross/carried/listing.rs`, `honest_facts_are_agreed_on_…` took 48,955 reads without the fix, and `maintenance_lists_them_…` 95,970. The other two pass without it, and guard the pieces.

**`the_meeting_after_the_fall_takes_no_longer_…` was wrong, and was replaced.** Its meeting listed no orphan, since no other fact differed. Of its 18,590 reads, about 15,000 were the maintenance after the meeting, and about 3,000 the announcement, which looks at the 256 latest revoked keys.
It now counts the meeting alone, with the same margin, and also with five honest facts: 78,542 reads without the fix, and 3,679 with it. That form was looser, since its small case had 300 revoked keys instead of ten. An independent check wrote the present one, which has ten again, allows 12 reads for each announced key, and has a margin of 100.

On one busy machine, `buried`, `dead-floods` and `docked-device` were played without their audits. They had 1, 2 and 3 violations before, and none with the first form of the fix. The 99 honest facts crossed in 270 ms.
That form also began the list at every start, which `a_start_reads_none_of_them` forbids. With that mended, none had a violation: `buried` and `dead-floods` as written, `docked-device`, and `floods` without its audits and with 300,000 junk revocations. Its slowest revocation took 5.8 round trips.

## What it cost

- The first new fact or meeting after a start has maintenance go through all revoked keys and marks, even if no meeting needs the list. The list is then in memory.
- A meeting that ends early while a list is behind is `cut`, where it was `partial` or had stalled.

## What is left

A short meeting that itself brings a large fall, or follows a flood at once, moves the other facts and its agreements count. But if the revoked keys differ it can end before the orphans, and is then `cut`.
That call into the meeting returns only once the list is whole, which was up to 6 s after the link had gone. A second round, a refused device's last words and the search for dead keys still wait for their lists inside the meeting. A long offer is made in one piece.

The two tests `a_short_meeting_right_after_a_flood_…` are expected to fail. They count reads in place of time, and their control passes.
To call such a meeting complete would leave orphans behind unnoticed. The late return could be mended, by ending the listing with the link, and that was not tried.

## The listing now ends with the link

Once a meeting has nothing else to do, each call lists one piece and repeats its `Held`, which tells the peer nothing. A call that has sent something is followed by another, unless the link has gone or the time is up.
It does so until one pass has ended. Then the round begins as before, and still takes a list of that moment, so no outcome rests on the pieces.
That has a cost beside the thief of bug 590. If maintenance begins the next pass between two calls, and the thief acts again before the round begins, this first wait is three searches long instead of two. To take the earlier list would avoid that, but the round's fingerprint would then cover orphans that its offer lacks.

These are meetings just after the fall, with no maintenance, on a disk in memory, in the test build, with either side dialing:

| orphans | reads in all | most reads in one call, before | now | longest call, before | now | bytes more |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 23,600 | 18,200 | 8,200 | 21 to 36 ms | 8 to 12 ms | 74 |
| 3,000 | 50,700 | 45,200 | 8,200 | 67 to 74 ms | 17 to 26 ms | 185 |
| 30,000 | 429,000 | 423,200 | 8,200 | 0.8 to 1.0 s | 0.3 to 0.5 s | 1,887 |

The longest call is now the making of the offer, which reads little and is still one piece. A meeting whose link goes during the listing no longer gets that far.
A peer that reads nothing for 256 pieces, which is two million reads, and then all at once, cuts the meeting as too fast. That meeting had waited for seconds, and the next finds the list made.

`a_short_meeting_right_after_a_flood_returns_when_its_link_goes` has lost its mark, and is otherwise unchanged. `either_side_lists_them_in_short_calls_…` and `so_does_the_work_that_a_meeting_does_in_pieces` are new.

**Still open:** such a meeting is `cut`. The list takes about 14 reads for each orphan, three times what the test allows for the whole meeting, and a meeting that has not swapped the orphans must not be called complete. It ends by itself, once for each fall, so promise 10 holds.
Only orphans, catching up and the denial of unknown keys wait for those seconds, which is a brief breach of promise 11. A second round, and a fall during the pieces or behind a pass that was under way, still wait inside one call.
