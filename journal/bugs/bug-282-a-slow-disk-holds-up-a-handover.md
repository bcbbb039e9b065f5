# Bug 282: one slow sync held up a handover twenty times as long

Status: fixed

**Found by:** an independent tester of the operator's tools.

## How it showed

`stories.py`, seed 770021, once gave "never follows": all devices had met until nothing moved, and an admin had not signed her facts again. With her syncs slowed, one of three replays showed it, and it had healed 25 seconds later.

## Cause

The daemon and the bindings rest for twenty times each look for something to follow, to spend a twentieth of one core at most. They measured that look by the clock, so waiting for the disk, a lock or a key store counted as work. After a sync of five seconds the device followed nothing for a hundred, and the meetings of that time carried no copies.

The first story left no trace of its timing. That this was its cause too is inferred from the replays.

## Fix

The rest is twenty times the processor time of the thread. The judge is unchanged.

## Test

`test_following.SlowDisk` slows syncs with strace, and failed before. The bindings have the same change and no test of their own.

## What it cost

Work that a look hands to other threads is no longer counted. Only a look that signs has any.

## An independent check

It read the change and ran its test, and found nothing. It made no attack of its own.
