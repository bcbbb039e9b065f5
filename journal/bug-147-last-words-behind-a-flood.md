# Bug 147: a thief's orphans pushed a subkey's revocation out of a refused carrier's names

**Found by:** an independent check of the fix of bug 20, whose entry had named the gap.

## How it showed

A cut-off tablet held a subkey's revocation, and then got 3,000 orphans. After three calls its peer still said yes for the subkey, as real daemons. With 1,000 it said no.

## Cause

It named only the 2,048 keys that it had last learnt to be revoked. Since the fix of bug 13, one stolen admin can put 5,120 orphans on every device.

## Fix

It names 512 more, shared down the tree, out of the last 16,384.

## Test

`also_if_a_thiefs_orphans_have_come_since` in `thieves/wrong_yes/cut_off.rs`.

## What it cost

Up to 4 KB more in a refused call, and up to 16,384 records read where it was 2,048. That was not timed.

## What is left

A thief that has more than that many keys enrolled and revoked still pushes it out. A test is expected to fail. This is not forced: the index could keep a fair list of subkeys, as it does of admins and devices, which was not tried.

## The independent check

The case was run again on real daemons, and passed. The change was read.
