# Bug 776: a meeting that a compaction cut was reported as damage

Status: fixed

**Found by:** a tester of the core.

## How it showed
On a sound disk, a report and the log said that the store "is damaged" or "was repaired meanwhile".

## Cause
A meeting ends when the store's generation changes. Both places that notice it took that for a repair.

## Fix
Both say that the store was rewritten, which is true of a repair and of a compaction (`StoreError::Rewritten`). The fault stays `disk`, as documented.

## Test
`a_store_that_is_rewritten_in_the_middle_of_a_step_is_not_called_damaged` and `no_meeting_outlasts_a_rewriting_of_the_store`, which now expects the new words.

## What it cost
Nothing.
