# Bug 107: the recorder provisioned a device that a meeting could have confirmed

Status: fixed

**Found by:** `test_endings.py`, which failed now and then.

## How it showed

With only one tablet spared, the judge said that a device "stays unconfirmed", in 12 of 28 runs on a busy machine.

## Cause

The judge and the devices were right, and the recorder was wrong. Its machines first note who is unconfirmed, and then exchange that in a barrier, which is made of meetings between their hubs.
Since [bug 17](bug-17-coming-back.md) two hubs in doubt can confirm each other, and one did so in that barrier. The recorder went by its older note, took the round for fruitless, and provisioned a device before the others had met the new witness.

## Fix

In `get_confirmed`, the hubs wait for the end of each other's round, and meet, before anyone's status is noted.

## Test

The same ending, from the same kits, then passed in 28 of 28 runs. No judge, fault or expected count has changed.

An independent check read the change, and found it as strict: a device gets more meetings before it may be provisioned, and the judge still decides whether that was needed.

## What it cost

One more barrier and meeting in each round of the settling, which comes after the load.
