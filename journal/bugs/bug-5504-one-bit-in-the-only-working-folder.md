# Bug 5504: one flipped bit costs a revocation while the store's disk takes no write

Status: open (loss). While the store's disk takes no write, one flipped bit in the second folder can cost a revocation. The device then refuses to answer.

**Found by** the simulator, in seed 7201630 with `--resuming`, and traced by an independent check of the store's fixes. **Open.** It was not shown on real programs.

The store's disk fails every write, so only the second folder's home takes a revocation. The device puts it in force, and passes it on. A bit flips in that record, and after a restart it is gone.

A home that is alone writes each record twice. One of two files writes it once, even while the other fails. The label shows the loss, so the device refuses to answer. A caller that hands the revocation in gets the disk's error, and no acknowledgement. The seed fails `Durable`, and passes the contract's judge.

A fix would correct one bit when a record's checksum fails, as the log does. None was tried, and no judge was changed.

The marked test is `one_flipped_bit_costs_no_revocation_that_only_the_second_folder_has_taken`.
