# Bug 3304: a half store that release 0.2.0 has used is discarded

**Found by** [an independent check of the second copy's fixes](../second-copy-fixes-checked.md). **Open.** The fix of [bug 3055](bug-3055-a-killed-provision-brings-a-key-back.md) bred it.

An app is killed in `provision`, and its very next start is with release 0.2.0. That ignores the file `unfinished`, catches up, and acknowledges a roster. After the next upgrade the store is emptied. Revocations stay, but other facts that no peer has are lost. The program's own `provision` stages its store, and leaves no such file.

The idea was to spare a store that has a seal. A trace shows that `provision` makes one before its first revocation, so that would bring bug 3055 back. No code was tried. That fix stays, since its bug takes only a kill.

The marked test is in `test_used_half_store.py`. It makes the file itself, so that it needs no old program.
