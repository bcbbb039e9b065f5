# Bug 2102: `provision` moved a linked store off its volume

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

It built the new store in the device's folder, and swapped that with the name `store`. If that was a symbolic link, the link went. If it was a mount point, the swap failed after all the work, with no cure.

It now builds beside the link's target, as `NAME.being-provisioned`, and a start clears that. A mount point cannot be swapped, so it is refused at once, and the message says how to use a link. A link that leads nowhere is called that, and no longer "File exists".

The tests are in `nothing_lost/test_provision_places.py`, and fail on 0.2.0. A bind mount of the same file system still fails only at the swap, and changes nothing.
