# Bug 6905: the last release reports each call to an upgraded phone of a large team as cut

Status: open (cost). A device of the last release calls an upgraded device that keeps only some scopes, and a root or a coordinator has herself enrolled over 24 keys in those scopes. The caller reports each such meeting as cut and says to meet again, which does not help. The kept facts do cross, and both devices answer. Upgrade the devices that call such phones first.

**Found by** [an independent check](../checks/full-and-restored-disks.md) on real daemons. It was bred by the fix that lets a phone keep a large team without the rest of the network.

The old program works out that the phone keeps the sponsor's whole subtree, and the phone never agrees on the part that it does not keep. The caller may be whole or partial, and its `meet` exits with 1. If the phone calls, the phone reports a finished meeting. A gap on the phone closes in either direction.

No fix was tried. The phone cannot tell the old program that it keeps less, and agreeing on what it lacks would be a lie.

**Test.** `test_it_finishes_its_call_to_a_phone_of_a_large_team` in `test_previous_release.py` is marked.
