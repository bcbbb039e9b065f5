# Bug 12250: a test of many callers could hang for ever

Status: fixed.

**Found by:** a run of the meetings' tests on a busy machine, during the work on the processor's time.

## How it showed
`callers_at_the_same_time_share_one_list_of_heads` had not ended after ten minutes. A debugger showed one caller that held the list's lock and waited for a turn, and two that held both turns and waited for the list.

## Cause
A meeting that waits for the list offers its turn every millisecond. But a turn that was waited for lasts at least a millisecond of the device's clock, and the test's clock stood still. On a real clock the turn passes on, so only the test was at fault. It came with the fix that lets concurrent callers share one list.

## Fix
The test moves its clock on while the callers run, at a fiftieth of the real pace. What it asserts is unchanged.

## Test
The same test. The hang needs two waiters to get their turns while the list is being made, and was seen once.
