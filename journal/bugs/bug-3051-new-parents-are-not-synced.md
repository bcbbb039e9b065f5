# Bug 3051: a power cut takes a new device's whole folder

Status: fixed

**Found by** the first run of `test_power_cuts.py`. **Fixed.** Release 0.2.0 has it.

`join` made `devices/tablet` and printed its request. After a power cut the key was gone, since only the last of the new folders had its name synced. A store, a snapshot and a second copy were made in the same way. On ext4 the order of the journal hides this.

`Folder::make` now syncs the name of each folder that it makes, for the library and the program. That costs one sync for each further new folder.

The test is `test_each_step_of_a_new_device`.

With the sync in `Appender::write_records` removed from the program, two tests of that file fail. Two controls there ignore the syncs of the log or the second folder, and demand the loss. It does not model a write of which only a part lands.
