# Bug 3304: a half store that release 0.2.0 has used is discarded

Status: fixed

**Found by** [an independent check of the second copy's fixes](../checks/second-copy-fixes-checked.md). **Fixed.** The fix of [bug 3055](bug-3055-a-killed-provision-brings-a-key-back.md) bred it.

An app is killed in `provision`, and its very next start is with release 0.2.0. That ignores the file `unfinished`, catches up, and acknowledges a roster. After the next upgrade the store is emptied. Revocations stay, but other facts that no peer has are lost. The program's own `provision` stages its store, and leaves no such file.

## Fix

Every release makes the file `acknowledged`, and syncs its name, before it takes a fact. A provisioning now makes none, and a store is discarded only if it lacks that file (`store/unfinished.rs`). Otherwise only the mark goes, and the store is as 0.2.0 left it.

The test in `test_used_half_store.py` is unmarked. It makes the mark itself, so that it needs no old program. The fix costs nothing.

## What would not do

- **To spare a store that has a seal.** `provision` makes one before its first revocation.
- **To do without the mark.** The revocations would have to come first, but a partial store knows only afterwards which of them it keeps, and files that are copied have no such order. A second `provision` would also be refused again.

If 0.2.0 could not make that empty file, or was killed in the repair that replaces it, its store is still taken for unused.
