# Bug 53: an honest backlog never crosses the poor link

**Open. Not reached yet:** no fix has been tried in the project.

## How it showed

With no thief, 0 of 700 differing facts crossed in 100 meetings of 3 s on the poor link.

## Cause

Up to 1,280 differing items share one sketch (`meeting/limits.rs`), and no fact moves until all of it has come. On that link it takes longer than the meeting.

## Fix

None yet. The known way is to use smaller sketches after an opening that was slow. A draft of that left meetings of 1 s on the weak link stuck. Every meeting must move something.

## Test

`seven_hundred_differing_facts_cross_on_the_poor_link` in `meetings/stalls/honest_backlog.rs` is expected to fail.
