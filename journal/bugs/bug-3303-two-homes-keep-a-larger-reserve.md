# Bug 3303: a short dip into the reserve can still last

**Found by** [an independent check of the second copy's fixes](../second-copy-fixes-checked.md). **Open.** It is the rest of [bug 2152](bug-2152-a-dip-into-the-reserve-lasts.md).

Seven daemons had 0.4 to 9 MiB above the reserve, and lost 1 to 18 MiB for a while.

| reserve | still in it 22 s after the room was back |
| --- | --- |
| 16 MiB, the default | the one with 0.4 MiB |
| 32 MiB | all six whose homes lacked room |

A file gives its zeros back only if that alone leaves 0.6 MiB to spare. With the larger reserve both files borrow, and neither is enough. Nothing is lost, and freeing room ends it.

No fix was tried. The two files would have to decide together.

The marked test, `nor_does_it_keep_one_there_that_had_little_to_spare`, shows the first row.
