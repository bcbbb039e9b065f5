# A bulletin vouches for a crowded team's members

## The problem

A bulletin has 4,096 names. A subtree whose revoked keys did not fit its share was listed whole, by its top key. That was meant for thieves, but an honest admin who revokes her volunteers singly gets there too. An independent check made 4,200 revocations under one admin, and `--news-within` then refused her honest member.

Revocations only pile up, while a team's live members stay few. Any fix must also be safe as read by the released program, which clears every chain on which no key is listed.

## Options

Only the last was built.

| option | what became of it |
| --- | --- |
| A longer list | A fact holds 8,400 names at most, so it only doubles the time. A thief doubles every device's cost |
| Several facts for one bulletin | Grows without bound under a thief. An old reader would take one part for the whole, unless each were of a new kind |
| A Bloom filter of the revoked keys | Serves newcomers too, and holds about three times as many at 1% refusals. It needs a second kind of fact, which requests would have to carry, and it also fills up |
| Clear the enrollments that are dated after the bulletin | Clears a revoked key that is enrolled again |
| **List the top as before, and name the chains that are still good** | Chosen. Its size follows the live members, however many have been revoked |

## The design

A **voucher** is four more names in the same sorted list: 16 bytes of the salted hash of a whole chain. So there is no new kind of fact, and no bulletin is longer than it could be before. An old reader sees random names and the listed admin, and refuses as it did.

A crowded subtree spends its own share on them, inside the recursion that deals out the room. The first plan was to use what was left at the end. But a larger sibling is served later, and a thief could size hers to take all of that.

In the test with 4,200 revocations, the bulletin has under 1,000 bytes.

## The second opinion

| attack | outcome |
| --- | --- |
| A revoked admin grinds chains of puppets until one has all its names in a full list | Each name matches one time in 2^20. The first plan had two names, which is 2^40 tries. Four make it 2^80 |
| She revokes keys whose names make up a voucher | The salt is drawn at random after the keys are chosen, anew for each bulletin |
| A revoked key is enrolled again as a subkey of a vouched device | A voucher is for exactly one chain, so a subkey gets none from its device |
| A voucher overrides the listing of a suspect, or of a subtree that had no room | No chain with such a key gets one. Tested |
| Her puppets take another team's vouchers | Each has only its own share. Tested |

[Bug 6504](../bugs/bug-6504-a-crowded-teams-newcomers-wait.md) has what is left. The simulator's judge and the Python client read vouchers, but the simulator's shrunk lists are too short to hold one.
