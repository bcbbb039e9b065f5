# Bug 12670: a wiped carrier ended the wait for revocations that it still held

Status: fixed. It was bred by [the search for keys](../decisions/searching-for-keys.md), and was never released.

**Found by** an independent check of meetings, on real daemons. A carrier reported 500 revoked keys in a full team, and the link broke. After a raise, the carrier's store was wiped, and it caught up from peers that lacked those keys. It then met the gate. When another peer brought the enrollments, 123 to 150 revoked keys were trusted at once.

**Cause.** A peer's report ended as soon as that peer agreed on the subtree's markers, or had been searched there. Neither shows that it still has the markers that it reported. The wiped carrier held all the revocations, but without their enrollments it had no markers for them.

**Fix.** A report is remembered with the version of its markers, which is their digest. Only a finished search of that same version ends it. An agreement no longer ends any.

| option | why not |
| --- | --- |
| Ask that the peer be confirmed | By reading. A wiped device is confirmed again by witnesses that may lack those keys |
| Remember the peer's store and run | The wire has neither. A compaction or a revoked sponsor also takes markers away within one run |

**Cost.** After a cut search, the subtree's new keys wait for one period with room, as in release 0.3.0, unless the same markers are searched later. That reopens a part of [bug 11111](bug-11111-a-raise-leaves-new-keys-refused.md).

**Tests.** `a_carrier_that_has_lost_markers_ends_no_wait_by_an_agreement_or_by_a_search` and `a_later_search_of_the_same_markers_ends_the_wait` in `meetings/same_facts/no_room/key_search.rs`.
