# Bug 240: each restart gave a thief a new share of the spare

Status: fixed

**Found by:** reading the fix of bug 112. It was staged later, on the library.

## How it showed

A thief called in each of 30 runs of one repair, and a carrier in the last. Three meetings after the repair, the device gave no answer about another team.
On a full disk, a thief's junk over 15 runs and then eight honest revocations also stopped answers in another team. Both had a spare of four slots.

## Cause

The file did not say to whose share a key or a slot was charged. A start charged them to nobody, so the thief could take a share of what was left, until no place was.

## Fix

Each slot now begins with its payers (`ingest/spare/payers.rs`): the first eight bytes of up to four keys of the chain, below the root. A start charges them again.
A revocation that the store declined, or passed over, is still charged to nobody until its subtree is known. Without a place it would stop answers everywhere, and junk that comes later makes way before it.

## Test

`nor_does_each_restart_give_the_thief_a_new_share` and `nor_on_a_full_disk_…` in `thieves/spare_shares.rs`. Both were seen to fail without the fix.

## What it cost

Each file of the spare has 670 KB instead of 530, or 2 KB more with no second disk, and its layout has changed. No release has had the earlier one.

**Left, by reading:** a root pays for nothing, so a stolen root can fill all the places at once. Below the fourth key under the root, a restart forgets which of two siblings took a place, so one can use up what is left to the other.

## The independent check

It read the charges and ran the tests, and found no new share. No thief was staged with the real program. But a start wrote an entry again with other payers, which [two power losses turned into a mark](bug-302-two-crashes-mark-the-network.md). That is mended.
