# Bug 3055: an app that is killed in `provision` brings a stolen key back

Status: fixed

**Found by** an independent check of the clients. **Fixed.** Release 0.2.0 has it.

The half-filled store opened with no error. It had a tablet's enrollment and not its revocation, and passed that on to a depot that had denied the tablet. A second `provision` said that the folder was not empty.

The library filled the live folder, and only the program staged its store. Now the store has an empty file, `unfinished`, from before the first write until after the last. `provision`, `open` and `join` empty a folder that has it. That folder was empty before, and has acknowledged nothing. `open` keeps the home, whose revocations prove themselves: a first version did not, and a script of the simulator failed.

To refuse in `open` would have stopped, for good, an app that opens whatever folder it finds.

**Cost.** Two syncs for each provisioning, and a listing at each start. A half store that 0.2.0 has left is not noticed, and one that it [has used](bug-3304-a-used-half-store-is-discarded.md) stays.

The tests are in `nothing_lost/cut_provisioning.rs`.
