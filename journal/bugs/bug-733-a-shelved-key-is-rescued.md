# Bug 733: a tablet whose revocation was on the shelf was rescued without a warning

Status: fixed

**Found by:** an independent check of the fix of bug [621](bug-621-puppets-among-the-first-enrolled.md).

## How it showed
An admin had a lost tablet's revocation on its shelf. `enroll` called the tablet only cut off, and gave its holder a new key without `--even-if-revoked`.

## Cause
It asked for the standing, which follows from the stored facts alone.

## Fix
An explanation gives a key's shelved revocation as the one that decides, and `Explanation::is_revoked` says so. The standing stays as it is. The program, the console and `read_request` in the bindings go by that.

## Test
`Rescue` in `processes/test_shelf.py`. The console and the bindings have none for this case.
