# Bug 13051: a very small write-ahead log gave its records back with its zeros

Status: fixed.

**Found by** seed 131014671 of the simulator, with `--at-home`. A device lost a revocation that it had listed, after nothing worse than a full disk and a power loss.

**Cause.** A file of the write-ahead log can borrow its zeros from the disk's reserve. It gives them back by truncating itself to its records and an eighth of its full size. That sum left out the label's 4,096 bytes, since the eighth usually covers them. In a file of under 32 KiB it does not, so the cut went through the records.

**No real device could meet it.** Every documented setting gives a file of over 256 KiB. Only the hidden `caps`, which the simulator shrinks, make it smaller. The fault came with the commit that gave those zeros back together.

**Fix.** The file always keeps its records. For every real size the length is the same as before, so it costs nothing.

**Test.** `a_small_wal_that_gives_back_its_room_keeps_its_records` in the simulator's `found/full_wals.rs` fails without the fix.
