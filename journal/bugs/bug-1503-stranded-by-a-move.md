# Bug 1503: a move strands a partial device's revocation of its own subkey

Status: fixed

**Found by:** [an independent check](../checks/partial-check.md), on real daemons.

A phone has the scope `north` and keeps `north/a`, so its subkeys are kept only because they are its own. It revokes one, and takes a new key before it has met a device that keeps `north`.
The old key's subtree is then no longer kept. The revocation is a mark there, and so no orphan, and no meeting passes it on. Others trust the subkey until the old key is revoked, or `keep` is widened to its scope.

| option | why not |
| --- | --- |
| Carry it in the request, as for the subkeys that the move itself revokes | Only a few fit |
| Keep the subtrees of earlier keys | Both sides must work out the same spans, and the fact that links the keys is not one that all hold |
| Count a mark outside the kept spans as an orphan | It would end the kind, but the list of orphans knows neither spans nor the device's key. Not tried |
| Have `keep` hold the device's own scope, and delete the rule for its own subtree | It would also end [bug 1504](bug-1504-own-scope-not-kept.md), and is the simplest. But a device's scope is its sponsor's by default, so `enroll` would have to change |

For the same reason `provision` leaves that subtree out, even of the device's own snapshot: it does not know the key.

The test is `test_it_passes_on_the_revocation_of_its_own_subkey_also_after_a_move`.

**Fixed:** [a device's own subtree is no longer kept for being its own](../decisions/own-scope.md), and it signs only in a scope that it keeps.
