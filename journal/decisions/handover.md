# Handover

## The problem

A fact lives only while its whole chain does, so an admin who left was treated as a thief: replacing a coordinator meant rescuing 1,500 devices in person. Facts and trust rules are frozen.

## The choice

Each key directly below the leaver consents to the successor. The successor copies the leaver's enrollments of those keys, and its rosters ([earlier ones too](../bugs/bug-502-a-handover-loses-the-previous-roster.md)). Each device further down copies its own under the new chain.
A copy has the body and the date of its original. So it changes no verdict until the leaver is revoked, a copied roster is no conflict, and signing it twice makes one fact.

## What makes a device sign by itself

| trigger | why not |
| --- | --- |
| any new enrollment of its key | a stolen sponsor can make any number, by reusing the consent |
| any new live *chain* | built first. But a mere second sponsor then enrolled old keys that nobody had been asked about |
| a note in the device's folder | an app has no such folder, and the consent would still need an errand |
| **a new live chain by the same sponsor, or by a successor named in the key's own published consent** | chosen. The consent is a fact of kind 5, which earlier releases forward, so it also reaches the successor by itself |

## As a thief

| attack | answer |
| --- | --- |
| one stolen sponsor enrolls a device again and again | those are one chain: nothing is signed |
| two stolen admins make up chains above a device, and revoke each to make room for the next | no signature can tell that from a handover. So only a key's first 16 chains count, cut-off ones too: 40 chains got 15 copies. `compact` forgets the cut-off ones |
| a key is revoked, and the device has not heard | a copy needs the same agreement as a yes. If the news is later still, the revocation hits the copy too |
| the leaver is revoked first, and cut-off enrollments are copied | only a device's own, under a chain that was handed over, and [now only by a person](whole-handovers.md): see [bug 81](../bugs/bug-81-signed-before-the-new-chain-came.md) |
| a revoked key stays behind, so its revocation stops travelling, while the copied roster still lists it | the copies come with notices: of the revoked keys that the signer enrolled or lists, and of those that it had signed notices for |
| a stolen key consents without its guardians | the consent is checked against the guardians of the enrollment under which it is published |
| a thief's higher roster hides the admin's own | her latest is copied even when it is not in force |
| a stolen leaver signs a flood of notices, of enrollments of one key, or of rosters in conflict | the plan lists none of those, so [over 4,096 are refused](../checks/attacks.md#handovers-signed-requests-and-datagrams) |
| the leaver has made up devices | no rule can know. The successor is shown the keys directly below, and an untrusted leaver's keys go to rescue |

## What failed

The first test on running devices revoked the leaver as soon as the root held every copy. In 5 runs of 6 another device then denied an honest subkey, since the revocation crossed ahead of the copies, as revocations must.
Nothing in the frozen protocol can hold it back. So the tools and the guide now say to wait until the copies have spread, and the test waits for `handover status` on each device. A library test shows the lockout, and that one meeting ends it.
So "nobody is locked out" holds only until the leaver is revoked, and "revoking it costs nothing" is true only of the device that says it.

## What is left

See bugs [81](../bugs/bug-81-signed-before-the-new-chain-came.md), [82](../bugs/bug-82-made-up-chains-stop-a-handover.md) and [83](../bugs/bug-83-denied-before-the-copies-come.md). The leaver's key can revoke the keys for ever, since a consent cannot be withdrawn.
