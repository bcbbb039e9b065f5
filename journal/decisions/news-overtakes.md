# News overtakes a backlog in one queue

## The problem

Five open bugs had one cause ([3273](../bugs/bug-3273-a-removal-waits-behind-a-backlog.md), [5320](../bugs/bug-5320-a-backlog-of-few-long-facts.md), [5541](../bugs/bug-5541-a-long-roster-overtakes-nothing.md), 2062 and 4102). News had three side doors: the latest 32 of a kind, named once; 32 orphans; and 128 late revocations, sent out of turn. Each lay outside the fair shares, so each needed a cap against thieves, and each cap let an honest removal wait.

## The design

**One queue** (`meeting/schedule.rs`). All facts take their subtree's share, however they were found. So nothing needs a cap on its length or number. A rank orders each share.

- A node counts bytes for each rank, and a rank does not pay for worse ones. Otherwise a removal would wait until 25 regions had matched its admin's last long roster. The overdraft is at most one fact for each rank.
- News has a head start of 4 to 5.5 KB on history, at each level.
- Within one key, a rank has 8 KB on the next, and then pays 8 times or more. So there is order, and nothing starves.
- The leader does not count news as the progress of its own spans. It would ask for ever more history, and divide spans as overdue.

**Naming** (`meeting/transfer/naming.rs`). The released message is kept, and an empty list in it lets it repeat. A feature bit would have changed the handshake, and so voided the recorded meetings with release 0.1.0. Revocations are named by key, so the peer asks only for those that undo a yes, and orphans need no special case.

- Each source has a first few names, and two more for each that the peer asks for. That is about what the search would have spent on the fact.
- Beside a large backlog it also gets a 64th of the link: for 256 names, or throughout for orphans and for what arrives meanwhile.
- The store's lists take turns between the latest by arrival and by date. In both orders, at each level, every other place goes to each child in turn.
- Whether a roster drops a member is decided when it is indexed, for the first 1,024 facts of a commit. In a bulk load, every version above the first counts as a removal.
- Behind the lists, walks go through all revocations. Further rosters are left to the comparison of heads.

## The attack on the rule

An independent check read the first rule, before anything was built.

| attack | outcome |
| --- | --- |
| A thief's future dates take all the places that go by date | Those are shared down the tree too. Tested with 5,000 |
| A signer whose clock says 1970 is last by date | Arrival counts as much. Tested directly and through two hubs |
| A list of 4,096 heads adds 100 KB to a manifest that is written after each roster | The lists hold 256, and the manifest 40, about as before |
| A late revocation in the queue could miss an agreement | Those that an agreement depends on still go out of turn, unchanged |
| Deciding "drops a member" lazily is a read that a peer can cause | It is decided once, at the commit, by point lookups |

## What was weighed

| option | why not |
| --- | --- |
| A class for news above the tree | One thief's endless news would slow all honest history |
| Lists built from the index at the first backlog | A walk of 100 to 275 ms before the first name, and after a restart a thief's junk would bury a subkey's revocation |
| Push arrivals unasked | A gate with two hubs would get each twice. Only revocations of members go so, which also serves release 0.2.0 |

## Wrong guesses

- That the old head start of 2 KB would do. Only 15 of a tablet's 40 revocations crossed in 0.8 s, while the marks that the search found had the same rank. With those as history, 2 KB gave 36, and 3 KB all.
- That a key's ranks could simply be its lines. They then took turns after 512 bytes, and a test of their order failed.
- That a node for each rank was free. It took the queue over the budget in two tests. History now takes none.
- That a page could follow any change of the store. A busy hub then named without ever hearing from its peer. Each page now waits for an acknowledgement or a request.
- That orphans could share the network's own line. A thief's 250 padded ones then took half of the link. They now take their signers' shares, and those of unknown signers an eighth.
- That naming at a 64th of the link could go on for ever. It cost 3.5% of a long backlog, and a test's meeting of 60 s no longer finished.

## Measured

Real processes of a debug build, on a machine at four times its cores' load, in one run each.

| | before | after |
| --- | --- | --- |
| `checker/dialing.py`: the slowest removal at a gate, two hops away | 43 s | 1.4 s |
| a removal behind 200 long rosters on the standard link, as dialer and as listener | 2.6 s, 2.3 s | 0.62 s, 0.58 s |
| the same, towards a peer of release 0.2.0 | | 0.65 s, 0.62 s |

The next meeting was complete in each pairing of the two releases. The saved floods keep their limits. Honest facts take 1.05 s in `six-thieves-both-ways` and 1.76 s in `revocation-behind-a-slice`, where they took 0.85 and 1.6 s. The two known misses stay: 5 refusals, and 16 where there were 11. The first vanished in some builds, and was wrongly taken off the list for a while.
[Stores of 3 million facts were tried later](../results/backlogs.md), and names now begin sooner beside a large backlog. The cost of the lookups in a commit was not measured.

## What it does not do

- A share is a share. 800 revocations by one tablet took over 3 s beside history from all 24 teams.
- With a slow clock, a removal that has passed a hub is neither the latest by arrival nor by date. Beside over 256 other removals it waits for the comparison of heads.
- If the peer has all of the latest 270 or so of a kind, older ones that it lacks wait for the search, or for the comparison of heads.
- A peer of release 0.2.0 gets one page.
