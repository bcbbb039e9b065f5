# Bug 51: one huge fact stalls its team on a slow link

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

Beside one fact of 33 KB from a stolen tablet, 0 of its team's 12 facts crossed in 100 meetings on the poor link. With one on each side, a slow meeting is given up after 30 s.

## Cause

Nothing passes a long message until all of it has gone, and one that is cut off starts again in the next meeting (`meeting/transfer/outbox.rs`). Its pieces do not count as movement.

## Fix

None yet. The known way is to give a long fact a message of its own, to let short facts take turns with its pieces, and to count those as movement.

## Test

Four in `meetings/stalls/huge_facts.rs`, and `honest_facts_cross_beside_the_huge_facts_of_eight_tablets` in the simulator's `stalls.rs`, are expected to fail.
