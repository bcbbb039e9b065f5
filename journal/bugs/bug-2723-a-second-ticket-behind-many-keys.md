# Bug 2723: a second ticket is still passed over behind 16 keys

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2711 tried the starts of the first 16 long words, and a key is one. It also missed a ticket that had lost only its colon, stood in italics or was wrapped early. `import` exited 0 with one of two revocations.

Every ticket begins with its version, so `ticket::find` now tries wherever that byte stands, and tracks no words. No key begins a try, and few words do.

`test_nor_behind_many_keys_or_glued_to_other_letters`, in `honest_refusals/test_read_rightly.py`, shows it.

**Left at first:** a bound remains, since the tries are quadratic: together they read about 16 million letters at most. Beside more than about 60 KB of other Base64, a ticket with no prefix can still be missed. The test is beside the first.

## How it ended

Such a message is now [refused](bug-2460-asset-tags-hide-a-second-ticket.md).
