# Bug 48: a stranger on the Wi-Fi took memory without bound

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Announcements of names that had nothing to do with meetsync stayed in the daemon's memory after the stranger had left.

## Cause
The responder kept every record that it heard, for as long as the sender said.

## Fix
There is no such cache now: see [bug 47](bug-47-a-stranger-ends-discovery.md). What is kept is one buffer of 9,000 bytes, the schedule's 256 addresses, and at most 1,024 names, each for two minutes. A packet counts for at most 16 services, and the API gets a turn after each.

## Test
`test_discovery.py`: `test_announcements_take_bounded_memory`, and a control with 32,000 false peers. The reader of packets has tests of its own, with every single byte changed.

## What it cost
Nothing beyond bug 47.

## The independent check
After the flood that [bug 47](bug-47-a-stranger-ends-discovery.md#the-independent-check) describes, the daemon held under 3 MiB of its own, 256 addresses and 35 files.
