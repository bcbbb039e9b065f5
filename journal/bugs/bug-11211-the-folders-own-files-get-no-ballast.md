# Bug 11211: the device's own small files get no room from the ballast

Status: fixed.

**Found by** an independent check of the store, on real daemons.

On a full disk with 96 MiB of ballast, the daemon could not make its socket on XFS, and so did not start. `enroll --name` stopped between the enrollment and the roster.

**Cause.** Only the store's folder and the second folder borrowed from the ballast.

**Fix.** The socket, and each file that the program replaces in the device's folder, delete a piece of the ballast if they find no room, and try again.

**Test.** `a_small_file_beside_the_store_gets_room_from_the_ballast`, for the library's part. The socket needs a real XFS, so only the check's own script covers it.

**Cost.** Each such write can give 256 KiB to the program that fills the disk.
