# Four assumptions about disks and clocks that did not hold

An independent check compared the code with its platforms. Nothing here ran on a phone. A fifth is [bug 840](../bugs/bug-840-a-restore-without-birth-times.md).

| we assumed | the source says | now |
| --- | --- | --- |
| Offsets 0 and 4096 of the head are different blocks | Linux's `f2fs_fs.h` makes a block one page, which can be 16 KB. One lost block then took both copies, and the device had to catch up | The second copy lies at 16 KB |
| Apple's `CLOCK_MONOTONIC` never steps back | Apple's Libc computes it as the time of day less the time of boot | `CLOCK_MONOTONIC_RAW`. rustix lacks it and we allow no `unsafe`, so Apple's targets use `nix`. No such target was compiled here |
| A folder's parent can be opened, to sync the folder's name | Not with mode 711 | Then the folder itself is synced. Whoever can only pass through the parent did not make the folder |
| A file of zeros holds room back | Btrfs with compression stores almost nothing for it | The reserve is filled with bytes that do not compress |

**The head's layout follows from its file's size.** Tying it to the format would make a full phone's first start grow the file, and fail. So a short head keeps its old offsets until a start has room, and then gets its far copy in one write, beside a first copy that is whole.
