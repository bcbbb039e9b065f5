# Bug 3303: a short dip into the reserve can still last

Status: fixed

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Fixed.** It is the rest of [bug 2152](bug-2152-a-dip-into-the-reserve-lasts.md).

Seven daemons had 0.4 to 9 MiB above the reserve, and lost 1 to 18 MiB for a while.

| reserve | still in it 22 s after the room was back |
| --- | --- |
| 16 MiB, the default | the one with 0.4 MiB |
| 32 MiB | all six whose homes lacked room |

A file gave its zeros back only if that alone left 0.6 MiB to spare. With the larger reserve both files borrow, and neither is enough. Nothing is lost, and freeing room ends it.

Now the files decide together. Those whose disks show the same free room count as one volume, and give their zeros back as soon as the whole blocks of both end the reserve.

**Cost.** With no margin, a disk that keeps crossing the line writes 8.75 MiB for each file each time, at most once in ten seconds.

The tests are `nor_does_it_keep_one_there_that_had_little_to_spare` and `two_files_give_back_together_what_neither_could_alone`.
