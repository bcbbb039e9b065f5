# One home for revocations

## The problem

A revocation could be held in ten places. Those in the spare, on the shelf or in the list of a full subtree were in no sum, so each place needed its own refusals, its own way to travel and its own caps.
The spare and the second copy alone bred 49 bugs. Fifteen fixable wrong answers or losses were still open there, most from one ordinary disk fault.
The history checker also found a device that refused everything for good: its disk had filled, one file of its spare was deleted, and it was killed.

## The choice

**Make a revocation durable in a small write-ahead file, and index it whether or not the log can follow.** It is then in the sums, and a full phone needs no special path. [The architecture](../../docs/architecture.md#the-revocation-write-ahead-log) describes it.

The home is not where revocations stay. One fact in seven is a revocation, 88 MiB in all at 3 million facts, and marks need the index. The log and the second copy keep them.
The first prototype removed 4,190 lines and added 1,071, and the second 3,958 and 1,702. What follows added about 800 more.

| measured in a test build on a shared server | the spare | first prototype | second |
| --- | --- | --- | --- |
| syncs until a revocation is in force | 7 in a row | 6 in 5 rounds, and 3 later | one round |
| its commit, median of 400, three runs | 1.44 to 1.55 ms | 1.59 to 1.67 ms; 0.49 to 0.68 without renewing the seals, which is unsafe | |
| at 10 ms a sync: in force; acknowledged | 64 ms; 75 | | 14; 36 |
| bytes a fact, of 3 million | 303.6 | 303.9 | |
| MiB read by opening; with the first maintenance | 1.7; 89.3 | 1.7; 89.4 | |
| a revoked thief plants 30,000: bytes of a peer's next meeting | 16,249 | 6,931,974 | 16,249 |
| of each later one with the holder | 2,459 | 2,459 | 3,234 |

These were not measured again for the finished code. The last row is a cost that stays: the digests of revoked keys differ.

## Meetings at 3 million facts

"Before" is release 0.1.0, `867e3b94`, and "after" is `5caf0ece`. They ran in turn, three times each with no warm-up, on an otherwise idle virtual machine of 32 cores (AMD EPYC). No run was left out.
**"After" is 81 commits later and holds other changes than the home, so what each gains or costs alone is not separated.**

    # In each checkout:
    scripts/compare prepare .
    scripts/compare targets . --only meetings --limit 200

That plays [`meetings`](../../docs/scenarios.md) shortened: 16 nodes, a link of 1 Mbit/s and 50 ms, half the gaps between meetings, and no audit that the stores are the same. Each commit runs its own lab. Cells give runs 1, 2 and 3, and a miss is bold.

| | target | before | after |
| --- | --- | --- | --- |
| a revocation is in force, slowest 1% of 350, in round trips | 1.2 | 1.19, **1.27**, **1.21** | 1.11, 1.15, 1.15 |
| the same, median | | 0.99, 0.98, 0.99 | 0.97, 0.96, 0.96 |
| a sync, in times the floor, median of 372 | 1.3 | 1.29, 1.29, 1.30 | 1.30, **1.30**, 1.29 |
| the same, slowest 1% | 1.5 | 1.43, 1.45, 1.44 | 1.47, 1.46, 1.44 |
| a meeting with nothing to exchange, bytes | 2,500 | 2,496 in each | 2,496 in each |
| the same, round trips | 2.4 | 2.17 in each | 2.17 in each |
| CPU seconds of the whole machine, the lab's included | | 185, 186, 190 | 215, 215, 205 |
| seconds that the cores waited for their host, in all | | 0.3, 0.2, 0.3 | 1.5, 0.5, 0.9 |

Every run finished, in 124 or 125 s, and none broke a promise.

- **The slowest 1% meets its target in all three runs, where it did in one.** The middle run went from 1.21 to 1.15, which is 3 ms. The ranges do not overlap, but that gain is less than the spread of "before", 0.08, and each figure is a run's fourth slowest meeting. So its size is not established.
- **The median sync missed its target in run 2,** by less than the rounding. Both commits sit at that target. The slowest 1% of syncs is a little worse in two runs.
- **CPU rose by 16%,** well outside the spread. The cause was not traced, and the lab's share was not taken out.

The machine's time for a sync of the disk was not measured. A phone's flash, where one round of syncs should matter more, was not tried.

## When a revocation has no room

| option | outcome |
| --- | --- |
| One alarm, which stops all answers until the operator speaks | Safe. But a thief and a full disk stop a whole device, and six tests lost answers |
| An alarm that ends with catching up | A wrong yes: the next witnesses may not have heard |
| An alarm for one subtree, ended by meeting the peers that were turned away | A wrong yes if the carrier returns without the revocation, and on a peer after a handover. It shuts out honest teammates, and two thieves widen it |
| **Keep 8 bytes of the key, and doubt that key** | Chosen. The doubt ends when the revocation comes, whoever brings it. The alarm is left for when the names overflow too |

**How many names.** We guessed that 4 MiB, or 524,000, about covers a region. It does not: the cheapest enrollment costs under 460 bytes of a 256 MB allowance, which is about 570,000 keys.
A name that comes alone takes 17 bytes, so a full home merges its records. Unknown keys are paid for by nobody, and one stolen tablet could raise the alarm with them, so they get an eighth and then stay behind (limit D).
That makes 6 MiB. Shorter names would let a thief grind one that doubts an honest key. A test plays a coordinator's whole allowance, and twice that, at a 256th of the size.
A coordinator that also revokes its deputies is forgiven a second allowance, and can pass the bound.

**Under the alarm** a device only swaps revocations, since any caller may be a key that it has lost.

## Where the prototype was looser than the spare

| | what closed it |
| --- | --- |
| A revoked thief's revocations beyond 64 counted as held, and those that came with declined enrollments exceeded the allowance | Both are **quiet**: a pending record, in force but not held, which is added again when its key gets a live enrollment. A notice's revocation already worked so. The second kind has a room of its own, 256 for a signer and 512 for a team, where the list had 256 in all. To share the orphans' room would have lowered that bound. To keep them in the home would have been the list again |
| The thief's 64 used the reserve | The log does not enter the reserve for orphans alone. They still go along with a later, honest revocation |
| One admin took 129,986 of 131,072 bytes of reserve, since emptying the home renewed its share | In the reserve, what has no share in the home is declined, and the home is emptied only beyond a region's share. That costs room: a team gets 4,800 whole revocations there and then names, where it had about 19,000 |
| A full disk passed on 218 of a thief's longest revocations, not 256 | 4 MiB in place of 1 |
| A meeting was complete although a side had not stored what it sent | That side sends an `Ack` of nothing that says its disk fails. Release 0.1.0 understands it |

## The files

The prototype had two fixed parts, and a file was made whole or not at all. So one that was deleted on a full disk stayed away, a revocation was acknowledged with one copy, and a second fault lost it (three of 1,000 seeds).
Now a file is one run of records and is **valid at any length**. That one rule covers a deleted file, a short one, and a file system that copies on write, which gets the zeros back when it is full. Nothing is acknowledged until the log or every file has it.

Independent checks found these in the prototype, or in the first version of the above:

- The label counted the records that must be found, so an old file's stale records hid a loss. It now has an edition.
- With a full home and a full second disk, nothing in the second folder stood for a revocation that the log took. Names do, and beyond them a flag that becomes the alarm if the store is lost.
- During a repair a thief's junk crowded out an honest carrier. Such records are charged to the caller's chain, as the spare did. We had dropped that as needless.
- With no second folder, one flipped bit lost an acknowledged revocation. A lone file has each record twice, and syncs its label.
- The second prototype's review found a wrong yes after an orphan that no write took, a bad sector beside a file that was behind, damage to every copy, and a datagram during a repair followed by an old store. And nothing scrubbed the home.

**Both seals in one round** failed: a kill lets a backup of hard links give a wrong yes. Spoiling the old seals earlier makes a power cut look like a restore.

## Handing on

A device that cannot read its store names the keys of its second copy, and the peer asks, in the messages that a refused carrier uses (`meeting/salvage.rs`). No message is new. A call names 8,192 keys, so a large copy takes several.
For a disk that takes no write we weighed putting revocations in force from memory, where a restart would take back a no; meetings that only swap revocations, where a thief's junk would make the device stale; and a new feature bit. We send 256 in each meeting, half of them drawn anew.

**Cursors.** A record of the tail gets another nonce when it is replayed. To keep nonces and the bounds of commits in the home would make a replay exact, and fragile. Instead the tail is written before a cursor is given out. On a disk with no room at all, a restart voids that cursor, and the caller starts again. Since then [the log is written beside the home](syncs.md), so there is seldom a tail.

## What is left

- A quiet revocation is not offered (bugs 481 and 785), and unknown keys' names are bounded (bugs 2 and 3): limit D.
- A device under repair is handed a carrier's latest 480, and older ones only after the repair: limit A.
- A device that has only a key's name cannot prove its refusal, or send the revocation with the enrollment. It is no witness for that key: limit A.
- No phone's flash, and no real file system that copies on write, was tried.

## The tests that were restated

[home-tests](../checks/home-tests.md) has the others. All keep their sizes. The two tests of `cut_off_room.rs` and the one of `cut_off_keys.rs` that the prototype had changed are as in 0.1.0 again.

| was | is | what differs |
| --- | --- | --- |
| `wrong_yes/unstored.rs`, `unstored_junk.rs` | `full_carrier.rs`, `full_carrier_junk.rs`, with "spare" taken out of five names | The full carrier acknowledges and holds them, where it held none |
| `refused.rs`: `a_peer_is_told_of_a_revocation_that_waits_in_the_spare`, `a_declined_revocation_{leaves,ends}_…` | `…_that_a_full_disk_has_taken`, `a_revocation_on_a_full_disk_{leaves,ends}_…` | The same |
| `a_peer_whose_revocation_the_spare_has_dropped_gives_no_yes` | `…_came_to_a_full_disk_behind_300_gives_no_yes` | The same, and its mark is off |
| `passed_over.rs`: two tests of the spare; `cut_off_keys.rs`: `…does_not_overflow_the_spare…`; `cut_off_room.rs`: `a_puppet_with_many…`, `a_tight_disk_answers…`; `no_room/unpaid.rs` | renamed; the last is `no_room/passed_over.rs` | Nothing |
| `a_full_disk_keeps_a_teammates_revocation_in_the_spare_and_…call_again` | `a_full_disk_takes_a_teammates_revocation_and_the_carrier_need_not_call_again` | It is in force at once |
| `it_uses_none_of_the_reserve_…`, `a_tight_disk_keeps_each_subtrees_whole_room_…` | the same | The 59 are held at once, not once there is room. No byte of the reserve is used, as before |
| `the_shelf_outlasts_a_restart_…`, `a_tight_disk_shelves_nothing_…`, `…outlasts_the_loss_of_the_shelf` | `quiet_ones_outlast_…`, `a_tight_disk_stores_no_quiet_one_…`, `…the_loss_of_the_file_that_has_it` | The log is measured, damaged or removed in place of the shelf. The last one's mark is off, as is that of `a_tight_disk_keeps_a_late…` |
| five tests of an unreadable shelf | the last five of `cut_off_room.rs` | The bad spot is in the log. The key is revoked throughout, so nothing waits for the disk. **The meeting that brings the enrollment may be cut,** where it was complete, so the operator hands that in too. One lets a repair run. The last one's mark is off |
| `second_copy.rs`: `…acknowledged_on_a_full_disk_outlasts_a_flipped_bit` | the same | The bits flip in the home, which has it |
| `carried/bounds.rs`: `nor_is_one_in_which_a_full_disk_declines_it` | `…a_full_disk_and_a_full_home_decline_it` | The home has no room either |
| `carried/declined.rs`: `a_hundred_wait_there`, `no_yes_follows…` | `a_hundred_are_taken`, the same | They are held at once |
| `refusals.rs`: `nor_does_one_whose_disk_has_declined_…` | `nor_does_one_whose_disk_is_full_when_it_is_cut_off` | Its standing is cut off, not trusted |
| `no_room/unnamed.rs`: `the_wait_holds_in_a_log_that_is_shorter…` | the same | The home is copied in place of the list |
| `no_room/search.rs` | the same | "Has learnt nothing since" counts revoked keys too. A quiet revocation gives a no where the list gave a refusal, and is not among the facts |
| `cli/no_room.rs`: `one_lost_or_damaged_file…`, `…while_the_list_was_out_of_sight` | the same, `…while_its_other_copies_were_out_of_sight` | The home and the second copy are harmed in place of the list. The log stays |
| `cli/stores.rs`: `a_request_says_why_the_second_copy…` | the same | It picks the second copy by name, not the folder's first file |
| `store/damage.rs` | the same | The harmless files begin with `home-`, not `spare-`. The note `home-made` is among them: its content is never read |
| `backlog.rs`: `a_sum_does_not_cost_a_read…` | the same | It has a device's usual home, not the test kit's smaller one |
| `declined.rs`: `the_operators_declined_revocation_is_remembered…` | the same | A disk that was read-only stores it when the meeting opens, so the answer is a no, not a refusal |
