# Bug 67: a test raced the event stream

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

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

## Other tests that depended on luck
These reproductions were changed in how they stage their bug, and not in what they assert.

| test | before | now |
| --- | --- | --- |
| `stalls::bursts`, over TCP (bug 50) | A pause of 10 ms made one side the slower. With 12 copies on two cores, 6 did not show the bug | One thread steps both sides. All 12 show it. It has a control |
| `ShortOfThreads` (49) | One of two runs did not show it | The shortage allows one thread, and outlasts the meeting by 2 s. 16 of 16 showed it |
| `answers::versions`, two calls (27) | a bare race | A slow clock holds it open. 50 of 50 rounds showed it |
| the enrollments at once (27, 42), `Restarts` (60) | one round, 20 restarts | ten rounds, 100 restarts |
| the quick restart of BlueZ (64) | as quick as Python starts | The new one is waiting already, and it is tried five times |
| `answers::confirming` (22) | a bare race, which 74 of 300 devices lost | unchanged: no disk or clock is called within that race |

## The independent check

The moved reproductions were compared with the originals, line by line. They assert what they did. The restaged tests of bugs 27, 42, 49 and 60 fail with the program of `d65c0dc`, and their controls pass. Those of bugs 50 and 64 were only read. `test_discovery.py` now skips where it may not make a network namespace.
