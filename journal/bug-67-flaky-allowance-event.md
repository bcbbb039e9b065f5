# Bug 67: a test raced the event stream

## How it showed
`allowances::a_full_subtree_is_named_and_the_command_that_status_gives_ends_the_warning` failed in 1 of 89 runs.

## Cause
The daemon answers `GET /v1/events` before the stream's first look at the device. The test opened the stream, held the meeting that fills the subtree, and then expected `fresh` and the warning in that order.
If the first look came after the meeting, it found both at once, and one look gives warnings before freshness. No document promises the other order, so the test was wrong.

## Fix
The test waits for `fresh` before the meeting.

## Test
The same test.

## Tests that were replaced
That one: an assertion moved up, and none was changed or dropped. It now also shows that the warning comes as news, and not only in a first look.

## What it cost
Nothing.
