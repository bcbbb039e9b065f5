# Store format 16

## The problem

The second copy kept each revocation's bytes, and whether it was quiet. A wipe lost two more things that decide what a device offers its peers: whether the key was an admin or a device ([bug 3101](../bugs/bug-3101-subkeys-bury-stolen-tablets.md)), and whether a quiet revocation had come before any enrollment of its key ([bug 4480](../bugs/bug-4480-a-restored-revocation-stays-behind.md)).

## What changed

| file | change |
| --- | --- |
| the second copy | A tag of 4 bytes follows each entry, with both bits. No tag, or a damaged one, means what format 15 assumed |
| the log | On a quiet record, the unused flag for excess means that it came before any enrollment. It is needed only where the order of the log no longer shows that |
| the home | One more kind of record, with that meaning |
| the manifest | Only its number |

The start writes the manifest's number, or tries again before each commit if the disk is full. The next check of the second copy writes it again with tags, into a new file, if it can read all of it and has room for it twice. It keeps every entry, also one that the store lacks.

## Options

| option | what became of it |
| --- | --- |
| More seeds for an entry's checksum, as for the quiet flag | Not built. The way back to an earlier release is an empty store beside the same second copy, and that release would take such entries for damage and forget those revocations. It steps over a tag and loses nothing |
| Tag only the keys that are known to be subkeys | Not built. A compaction or a first wipe drops that knowledge, and the bug would be back after the next |
| Force the rewrite by a new kind of checkpoint, as an earlier format did | Not built. A full disk could then append nothing to its copy |
| Leave old copies without tags | Not built. Every device in the field would keep bug 3101 |

## A wrong guess

A revocation that comes before its key's enrollment is tagged as nobody's. The plan relied on the copy getting it again with the enrollment. The new test showed that this waited for the next revocation or start. Such an enrollment now wakes the copy's maintenance, and a restore takes a key for a member if any entry says so.

## The second opinion

It asked that a flipped bit in a tag cost no entry, that a store of format 15 on a full disk still open and take revocations, and that the rewrite skip a file with a bad sector. `frozen/released.rs` tests the first two. It also migrates a store that the released program wrote, with a kill, a power loss, an error and a full disk at each step.
