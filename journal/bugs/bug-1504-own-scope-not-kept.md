# Bug 1504: a partial device whose own scope is not kept cannot catch up from its team

Status: fixed

**Found by:** [an independent check](../checks/partial-check.md), on real daemons.

Two phones have the scope `north` and keep `north/a`. Each also keeps its own subtree, which the other does not. So no meeting of theirs covers all that either keeps, and a new or wiped one stays `not_caught_up`.
The refusal advises a meeting with a confirmed device, which it has just had. Its sponsor or any whole device would do.

To overlook the own subtree is safe only for a fresh key. [Bug 1503](bug-1503-stranded-by-a-move.md) has a design that ends both.

The test is `test_it_catches_up_from_a_peer_that_keeps_the_same_whatever_its_own_scope`.

**Fixed:** [a device's own subtree is no longer kept for being its own](../decisions/own-scope.md), and it signs only in a scope that it keeps.
