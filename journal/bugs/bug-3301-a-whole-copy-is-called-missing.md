# Bug 3301: a device does not start, and calls its whole second copy missing

Status: fixed

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Fixed.** The fix of [bug 3050](bug-3050-a-start-without-the-card.md) bred it.

A card was retired, and its files went to the same path on the main disk. The start said "it is not there. Mount its volume". So it did with a card that was mounted one folder higher, or renamed together with the device's folder.

With an unchanged path, the old mount point alone decided, lest a copy that the card had hidden be taken for the card's. Now `last-path` marks the volume too. A folder that was last used on the missing volume has left it, and a hidden one has not. That costs nothing.

The tests are `test_the_folder_leaves_the_card_and_keeps_its_path` and its two neighbours.
