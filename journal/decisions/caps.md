# No cap changes an answer, and work is paid for in bytes

## The problem

The other wrong answers of `eb24927` came from lists that were cut short, and its worst stalls from work that nobody paid for. After a complete meeting, a device said yes for 24 of 40 keys that its witness knew to be revoked, because one list kept 16.
One message held the commit lock for 25 minutes, because each repeat of a revocation walked 69,000 dead sponsors.

## Lists

A thief can overflow any list. There are three things that it can then do.

| when a list is full | what a thief gets with one more |
| --- | --- |
| drop an entry | a wrong answer |
| give up on everything | every answer refused |
| **replace the most crowded entries by the subtree that holds them** | refusals in its own subtree |

`store/subtrees.rs` does the third, for all such lists. Their sizes are in `caps.rs`, so that [the simulator can make them small](small-caps.md).

"Most crowded" follows the largest count down from the top. Seven stolen tablets in seven teams of one region, and two admins elsewhere, then made a list of 16 name that whole region.
Merging at the deepest node instead would let a thief near the top push out honest entries lower down. So we kept the rule, and raised that cap to 60.

## A key with very many dead sponsors

| option | |
| --- | --- |
| remember the answer for each key | any commit may change it, so a thief voids it with one fact |
| an index of live enrollments only | a revocation would have to remove 70,000 entries in its commit |
| **remember how far the search has come** | a dead enrollment never comes back to life, so this never goes stale |

The last is in memory, so the first search after a start still took 1.5 to 1.9 s. Maintenance now also leaves a tombstone for each dead enrollment, which the search passes without reading the log: about 0.1 s, on a busy machine.

## The commit lock

Signatures are checked, and sponsors searched, before the lock is taken. A peer's commit ends after 64 facts if another is waiting, and a revocation counts as eight.

A revocation's bookkeeping is done later, from a list of the subtrees that it cut off. We kept that list in the manifest. One key with 46,000 sponsors made the manifest 21.9 MB, more than a start will read, and **the store was then called damaged**.
Our own benchmark found it. The list now holds 256, and the rest wait in a queue in the index.

## A full subtree

Two devices that a thief had filled differently sent each other the same junk in every meeting, and none of 20 finished. Each now says which subtrees it knows to be full, and such a meeting takes about 6.5 round trips and 10 to 15 KB.

## The attack

When all the reproductions that we had been given passed, the system was attacked again from its documents. That found 23 more faults. Attacking the mends found three more, two of them caused by a mend.

**Wrong yeses**

| what happened | the rule now |
| --- | --- |
| The leader took its digest while a key still lacked marks, and vouched for it once they were done | Vouching belongs to the view that the digest came from |
| A thief revoked a sponsor in mid-meeting. The marks below it left the sums before they had crossed: yes for 1,954 of 2,000 keys | A revocation that takes items out of the sums is sent ahead of anything else |
| An enrollment was ground to share 4 bytes with a decoy. The revocation was dropped, but acknowledged | A packed revocation that is not taken is reported as missing |
| An enrollment was ground to share 6 bytes with its own mark, which was then never made | Such a match is checked against the full address |
| A disk that failed every write forgot the revocation that it had just seen | Any failed write counts as declining it |
| A device that had declined a revocation still vouched for that key | It names the subtrees for which it is no witness |
| A compaction moved a declined key out of the subtree that stood for it | After one, such a subtree stands for every key |
| In a full subtree, probes never got past a sponsor's oldest 256 keys | Each meeting also asks about 128 younger ones, from a salted place |

**Honest work kept out**

| what happened | the rule now |
| --- | --- |
| A stolen admin consented to decoy guardians, and the real ones could no longer revoke it | The proof is chosen by the cosignatures in hand |
| Junk pushed honest revocations out of an urgent bundle, and after a wipe out of the second copy | Both share by the revoked key's chain, and the copy drops its repeats first |
| A peer's word that a subtree was full ended older agreements | Only a fact that the device has itself declined does |
| Retries were charged to nobody and went first: a backlog of 3 s took over 100 | They wait in their key's share |
| Two honest devices asked about one span for ever, since only one knew it to be cut off | The leader gives that span up |

**Unpaid work**, in reads for one message

| | before | after |
| --- | --- | --- |
| a question about a span with 30,000 dead subtrees in it | 103,269 | 1,286 |
| the same on a tight disk, which never retires them | 60,000 | 2,599 |
| a junk revocation, with the second disk full | 315,000 | 90 |
| 58 bytes to a device that is not confirmed | 60,022 | 46 |
| a notice, in a team with 40,000 versions in conflict | 80,175 | 297 |

**The mends that went wrong.** At first a device that had declined a revocation was no witness at all. So one junk subkey ended a witness for the whole network.
And when a peer's word no longer ended agreements, a refusal beyond the probes became a yes.

## Two more rounds

Fresh attackers then found 15 faults, and 4 in those mends. Most of the wrong yeses had one cause, which we had missed three times: **we named a key by one subtree, and a key can have several.**

| what happened | the rule now |
| --- | --- |
| A device named the subtrees of a declined key once, at the start. The key then got another sponsor, from the peer or over another link | It names them again whenever its log has grown, ahead of all else that it says |
| Keys that were merged into a crowd were named only by their first sponsor | All their subtrees are noted when they are merged, and later ones from the log |
| A wiped device doubted its first witness's branch, but said yes for that witness, and took its rosters, under a second sponsor | The doubt follows the keys |
| A device that had declined a revocation still signed snapshots and bundles | It signs none |
| 18 KB of messages held a turn for 5 s, since each rebuilt 900 spans | They are kept ready: 77 ms |

We weighed going back to "no witness at all" after a declined revocation. It is far simpler, but lets any tablet silence a device whose disk is tight. If these rules break again, it is the way to go.

**Still open:** the answers to a peer's enrollments go out of turn. With padded revocations planted on one device and their enrollments on another, 300 honest facts took up to 33 s. Those answers kept the sender's window shut, and now lie outside it. In a test with 250 such keys that took honest facts from 2.4 s to 0.95. The attack's own shape was not run again, and the answers are still not charged to the enrollment's share.

**Not mended**, since no rule can: an enrollment that arrives after its span was agreed gets a yes, although the witness knew the key to be revoked. The witness had no way to say so, as the device had never heard of that key. It is a limit of [promise 5](../../docs/behaviour.md#5-a-yes-needs-agreement).
