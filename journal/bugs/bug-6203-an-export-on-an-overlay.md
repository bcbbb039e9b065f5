# Bug 6203: on an overlay, an export used up the reserve

Status: fixed

**Found by** an independent check.

**Cause.** `export` asked whether its file was on the store's volume by comparing that file's device number with the store folder's. On an overlay of two file systems, a file has its layer's number, and a folder the overlay's.

**Fix.** It compares the two folders. It also spares the reserve where the ballast stands in for part of that.

**Test.** `processes/honest_refusals/test_export_into_the_reserve.py`, with no ballast.

**Left.** Two subvolumes of one Btrfs, or an overlay and its upper layer, still count as two volumes (reasoned). The ballast then keeps the device answering.
