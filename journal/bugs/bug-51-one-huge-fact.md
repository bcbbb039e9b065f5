# Bug 51: one huge fact stalls its team on a slow link

Status: fixed

**Found by:** an independent tester of meetings.

## How it showed

Beside one fact of 33 KB from a stolen tablet, 0 of its team's 12 facts crossed in 100 meetings on the poor link. With one on each side, a slow meeting is given up after 30 s.

## Cause

Nothing passed a long message until all of it had gone, and one that is cut off starts again in the next meeting (`meeting/transfer/outbox.rs`). Its pieces did not count as movement.

## Fix

- A fact that is over 2 KiB when packed never follows shorter ones in a message, and waits while another goes in pieces.
- Messages of short facts take turns with those pieces, and the pieces count as movement.
- The span that holds the fact is divided in the following meetings ([bug 53](bug-53-an-honest-backlog.md)), so other teams are agreed: after three meetings, in the test.

A first form of the fix sent each key's long facts last. An older roster then used up the few facts that go into a full subtree, and `the_highest_of_many_rosters_is_among_the_few_that_are_sent` failed. So one key's facts keep their order.

## Test

The four in `meetings/converging/stalls/huge_facts.rs`, and `honest_facts_cross_beside_the_huge_facts_of_eight_tablets` in the simulator's `stalls.rs`, pass unchanged. New there are facts of 1.8 to 12 KB, a hundred on each side, and the answers about another team.

With only the rule for facts over 2 KiB taken out, those of `huge_facts.rs` still passed. An independent check added `nor_do_two` there, which fails without it: beside two huge facts, 4 of 12 honest ones crossed in 100 meetings. The other parts were not taken out, and the simulator's tests were not run so.

## What it cost

Each fact of the last tier is read twice, and one of over 2 KiB is packed twice. The wire is the same.
A fact that takes longer than the meeting still begins again each time, and waits for a longer meeting. Its author's next long fact, and those behind that, wait with it.

## The independent check

On real daemons, over a relay with the poor link's speed and meetings of 3 s, 12 facts passed one or six huge ones in the first meeting, also to the earlier release. From the earlier release they did not pass a single one in ten meetings, as before.
A peer that sends the same held facts in pieces again and again is given up: `nor_do_pieces_hold_a_meeting_open_for_ever` in `thieves/bounded_floods/holdings.rs`. By reading, pieces that bring nothing buy a thief about 16 minutes once in a meeting, or longer after a slow opening.
