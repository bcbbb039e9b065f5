# Bug 9000: a partial device fetches other scopes' revoked subkeys from a full subtree

Status: open (stall). A partial device meets a whole one on which a thief has filled a subtree of another scope. It then takes that subtree's revoked subkeys, which it does not keep, and passes them on to other partial devices. That costs airtime until the thief is revoked.

**Found by** [the second run of 4,000 devices](../decisions/four-thousand.md), as two alarms of the lab's judge. No answer was wrong, and nothing was lost.

The driver who carries a flood of a million facts met two phones of other regions. They took 1,268 and 35 revocations of keys that they had never heard of. The first phone then handed them on to other phones, in meetings of up to 450 KB.
On `fd913544` the same two meetings carried only the flood until they were cut. Now they carry 365 of its facts and then turn to this. Which change ends the flood there was not traced.

**Likely cause,** by reading. A side with room fetches all the revoked keys of a subtree that is full at its peer (`meeting/leftovers/left_behind.rs` and `mark_search.rs`). Neither file asks whether both sides keep that span.

**Not fixed.** The search could skip the marks of subkeys where `MeetingProgress::is_unkept` holds, and the named keys would need the same. But that fetches fewer revocations, and nobody has attacked the rule. The judge was left as it is, so a fleet with a full subtree and partial devices can miss its first check.

The marked test is `a_partial_device_fetches_none_of_another_scope`, in which the phone takes 256.
