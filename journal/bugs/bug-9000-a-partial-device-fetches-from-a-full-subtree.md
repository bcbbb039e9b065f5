# Bug 9000: a partial device fetches other scopes' revoked subkeys from a full subtree

Status: fixed

A partial device meets a whole one on which a thief has filled a subtree of another scope. It then takes that subtree's revoked subkeys, which it does not keep, and passes them on to other partial devices. That costs airtime until the thief is revoked.

**Found by** [the second run of 4,000 devices](../decisions/four-thousand.md), as two alarms of the lab's judge. No answer was wrong, and nothing was lost.

The driver who carries a flood of a million facts met two phones of other regions. They took 1,268 and 35 revocations of keys that they had never heard of. The first phone then handed them on to other phones, in meetings of up to 450 KB.
On `fd913544` the same two meetings carried only the flood until they were cut. Now they carry 365 of its facts and then turn to this. Which change ends the flood there was not traced.

**Cause.** A side with room fetches all the revoked keys of a subtree that is full at its peer (`meeting/leftovers/left_behind.rs` and `mark_search.rs`). Neither file asked whether it keeps that span.

**Fix.** The side that gives the account, or answers the search, leaves out the revoked subkeys that its peer does not keep. The receiver could not do that: it may lack their sponsors, since the subtree is left out, and a name does not say whether it is a subkey's.
Revoked admins and devices cross as before. So does the revocation of any key that the receiver trusts in that subtree, since it still asks about those. That also covers a sponsor with a second enrollment in a kept scope, which only the receiver holds. An account has no count or digest, so the receiver awaits nothing for what is left out.

A carrier of release 0.2.0 still offers all of them, which costs airtime.

**Tests.** In `a_partial_device_fetches_none_of_another_scope` the phone took 256. `a_partial_device_fetches_all_revoked_members_and_the_subkeys_of_its_own_scope` shows that it still gets what it needs, from sponsors that it has never heard of.
