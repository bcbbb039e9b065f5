# Bug 22: a question that raced with catching up got a yes

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Three threads asked a wiped device about its first witness while it met that witness. The answer is a refusal before the meeting and after it, but some threads got a yes in between.

## Cause
A question read the unconfirmed branch first, and whether the store had caught up later. A store that has not caught up has no such branch. If it caught up between the two reads, it looked confirmed.

## Fix
Both are read at once (`Store::catching_up`), before the verdicts. A question that began before the device had caught up is refused as `not_caught_up`.

## Test
`library/answers/confirming.rs`, on 300 devices.

## What it cost
Nothing.

## The independent check
The change was read, and its test was run again. Nothing broke.
