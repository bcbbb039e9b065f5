# Bug 2454: idle meetings between several regions name all revoked subkeys each time

Status: fixed.

**Found by** an independent check of the fix of [bug 2043](bug-2043-a-subkey-in-two-scopes.md), which bred it. **Open.**

A partial phone met phones of five other regions in turn, each with 6,000 revoked subkeys. The first meetings took 123 KB, and every later idle one 64 KB. With one such peer it is 5.5 KB, and on release 0.2.0 it is 2.5 KB. No answer is wrong.

**Cause.** A device remembers 512 pages, and the five lists evict each other.

No fix was tried. The digests of pages that matched nothing could be remembered until a subkey is enrolled. That needs a cap of its own, and a digest that outlives an enrollment would hide a revocation.

With 3 million facts, two regions' phones took 173 KB the first time, and 11 KB when they met again. The names now wait for the search and [the heads](../decisions/lean-devices.md), so they take only airtime that is left over.

The marked test is `the_revoked_subkeys_of_several_regions_are_named_only_once`.

Such a memory would hardly help in use: a region enrolls hundreds of subkeys a day, and each would void it.

## The fix

[The cross-check](../decisions/cross-check.md) replaces the pages. The device with the shorter list sends it, and both lists are cut into ranges of about 512 bytes. A range that brought nothing is remembered under both lists' digests, so a new subkey voids one range and hides nothing. The marked test has lost its mark.

That memory ends with a restart, and holds for one peer. With a peer of release 0.3.0 the pages are as before.
