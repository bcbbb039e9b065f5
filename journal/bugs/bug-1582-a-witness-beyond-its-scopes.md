# Bug 1582: a partial device is a witness for scopes on which it has never caught up

Status: fixed

**Found by:** an independent check of the fix of [bug 1500](bug-1500-spans-that-grew.md), on real daemons.

That fix made a device's own answers, and catching up, go by scopes. But the word of a partial witness still counts for its spans, which grow to a sponsor's whole subtree at the 25th key in a kept scope.

A whole depot had missed a removal in the south, and was restarted. A phone that keeps the north had met the root since that removal, so a whole device in its place would have known.
The phone then called the depot, and learnt there of the root's 25 keys in the north. It took the depot's old roster, and agreed on it. The depot allowed the removed member on that word, while the phone itself refused.

With two keys in the north the depot refuses. It happens whichever side dials, so the fix of [bug 1505](bug-1505-no-word-below-a-new-admin.md) is not the cause. A revocation that the phone held did cross, and a phone that had met the root since its spans grew gave the right answer.

| option | what it takes |
| --- | --- |
| **An agreement names its witness's scopes, and counts for a team or a subkey only within them** | Chosen. It only takes words away, and none of a whole witness |
| Count no word in a subtree that is kept for its size | The kept scope lies in that subtree too, so its own phones could not keep each other answering |

The test is `test_it_is_no_witness_for_a_scope_that_its_spans_have_just_grown_to_hold`.
