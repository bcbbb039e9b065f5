# The revoked keys in the index

## The problem

One fact in ten revokes a subkey, so 3 million facts have 300,000 revoked keys. Two jobs went through them all.
Their digest was 256 hashes of sorted keys: a new key rehashed 1,200 others, which was 12% of the receiver's CPU in any meeting, and a start made all 256.
The search for orphans matched every revoked key with every mark, at each start and after each large fall. In an earlier trial, a start's CPU fell by about 480 ms without the search, and by 80 more without the digest.

## The digest

| option | why not |
| --- | --- |
| keep the 256 parts on disk | It mends the start. A meeting still pays a 256th of all keys for each new one |
| compare only the orphans | Every idle meeting would need their list first, and equal lists do not show equal revoked keys |
| a sum, and no agreement with older peers | It deletes the old digest. But every mixed meeting would run a round of orphans, also behind a flood, and version 3 says which digest is meant |
| a sum, announced by an optional message | The listener sends its fingerprint before it has heard any message |
| **a sum, if both offer feature bit 3** | chosen. It adds no byte: an idle meeting still has 2,459 |

The sum is the LtHash that the items have already. The indexer adds a key at its first revocation, and the manifest holds the 2 KB as of the last flush, under its checksum. A repair makes it again with the index.
The old digest is now made only when a peer without the bit calls. Such a meeting costs what it did.

## The orphans

A key can lack a live mark in two ways: it got none when it was revoked, or its mark was retired. Both happen in the indexer, which now puts the record's position in a queue.
Marks that are cut off and not yet retired are found in the backlog's spans. The list remembers how far it has read the queue, which also replaced the walk below a fallen sponsor, and a check of every new revocation.

The first design was a plain keyspace of such keys. But no index entry is ever removed, and a store that is restored from the second copy gets every revocation before its enrollment: all 300,000 would have stayed for good.
So each late enrollment has maintenance take two entries from the front, and queue again those that are still orphans. A file with the finished list would have needed its own checks for age and damage.

One trap: while a key's marks are still queued, a live slot of it can be cut off before it is marked, and nothing would queue the key again. So the list does not advance its cursor in such a view.
A random test of facts, maintenance and restarts under tiny caps compares the list with the definition.

A store that lacks both gets them from its tables at each start, until the next flush.

## What it gained

CPU of a start and an idle meeting until the device is idle, on a busy machine: 51 ms, against 590 to 690 with 300 facts before, and 119 with those. The two changes were measured together; the trial above has each by itself.
Listing still takes time and memory for each real orphan. Bugs 299 and 590 stay open.

## Tests that changed

| test | what differs |
| --- | --- |
| the four earlier tests in `meeting/leftovers/listing_tests.rs` | Their bodies are the same. Their scene needs a search of several pieces, which 5,000 revoked devices no longer give. It now has 7,000, below a revoked admin whose marks are not retired. With 5,000 there, the test of bug 590 no longer showed the second search |
| `release_0_1_0_gets_a_full_meeting_in_either_role` | Recorded again with that release's program, since the new bit changes the handshake |
| `shared_keys_cost_no_more_reads_at_another_salt` | It marks [bug 1070](salts.md#keys-shared-between-two-floods-bug-1070), which depends on the salt, and the bit changes every salt. Seed 1 now stays within the limit (3,111 reads), although nothing mends the bug. For a while it had seed 2, which missed it (3,295). The bug has been mended since, and it has seed 1 again |
