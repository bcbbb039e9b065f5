# Bug 5504: one flipped bit costs a revocation while the store's disk takes no write

Status: fixed

**Found by** the simulator, in seed 7201630 with `--resuming`, and traced by an independent check of the store's fixes. It was not shown on real programs.

The store's disk fails every write, so only the second folder's home takes a revocation. The device puts it in force, and passes it on. A bit flips in that record, and after a restart it is gone.

A home that is alone writes each record twice. One of two files writes it once, even while the other fails. The label shows the loss, so the device refuses to answer. A caller that hands the revocation in gets the disk's error, and no acknowledgement. The seed fails `Durable`, and passes the contract's judge.

The marked test is `one_flipped_bit_costs_no_revocation_that_only_the_second_folder_has_taken`.

## Fix

Reading the home now corrects one bit in a record whose checksum fails (`revocations/home/file.rs`), and the start writes the corrected record back. The bit lies in the two bytes of the length, or within what those say, so a usual record takes about 1,300 tries. A prototype tried 16,000 for every gap.
Only a record that comes first or follows an intact one is corrected, since nothing says where another begins.

The marked test is unmarked. A new one in `kept/damage.rs` flips a bit in each byte of the only record, and a second bit after a start. Five tests there flipped one bit in order to lose a record. They now flip two, and assert the same.

**Cost.** No refusal. It ends one: such a flip used to raise the alarm.
