# An independent check of the faster meeting

By someone who wrote none of it: [crowds and the tally](../decisions/around-crowds.md), [runs](../decisions/commit-by-runs.md), [the cheaper commit](../decisions/cost-of-a-commit.md), [bursts](../decisions/bursts.md),
[the depot's bad day](../decisions/bad-day.md), [the right of way](../decisions/right-of-way.md), and the changes for peers of 0.2.0.

It found bugs [8900](../bugs/bug-8900-a-thief-makes-a-crowd-queue.md) and [8901](../bugs/bug-8901-a-team-word-outlives-its-witnesss-later-word.md), which that work bred, and the older [8902](../bugs/bug-8902-a-full-subtree-stops-teams-with-many-admins.md) and [8903](../bugs/bug-8903-a-phone-that-is-dialed-asks-span-by-span.md).

## Real daemons under faults

The history checker ran once for each row, with a fault every 3 s for each device, on debug builds. The machine's load was 1 to 6 times its cores.

| fleet | build | seconds | what it reported |
| --- | --- | --- | --- |
| usual | `f8dbe541` | 150 | **12 violations,** of three causes: a date (2), bug 8902 (9), and a partial meeting (1) |
| partial, with disks that fill | `51e724ce` | 180 | **2 violations:** a date, and an operator |
| upgraded one by one from 0.2.0 | `51e724ce` | 180 | **48 violations:** a wipe before an upgrade (47), and a key that was called revoked (1) |
| the same, partial | `51e724ce` | 180 | **It never settled, and was stopped** (bug 8903). Its record has two partial meetings besides |
| usual, with disks that fill | the same with the three fixes | 180 | **14 violations:** a newcomer that held facts back |

No run was clean, and none was repeated. None reported a wrong yes, or a fact that was lost. One event often counts twice, once for each judge.

- **A date: the judge.** "Nobody asked for this revocation." It was asked for, the reply was lost, and its date lay over 2 s ahead. A device dates each revocation a second after its last, so a burst runs ahead of the clock.
  The judge now accepts that, if the same signer has a revocation of exactly the second before, and a request for that key lost its reply within the hour before. `test_dated_ahead.py` shows that it still fails otherwise. The partial fleet's record was judged again for facts, and passes.
- **Bug 8902: the product.** Fixed. The record does not show the path, so it was staged in a test, which is refused without the fix.
- **A partial meeting: the product,** with the signs of the open [bug 1770](../bugs/bug-1770-two-meetings-at-once.md). "Too much changed" left out two honest subtrees, while both sides were being filled by other meetings. The record does not show the messages, so which of that bug's cases it was is not known.
- **An operator: the product,** the open [bug 2603](../bugs/bug-2603-no-witness-is-left.md). All six whole devices were unconfirmed at once when the faults stopped.
- **A wipe before an upgrade: the judge.** A store that 0.2.0 ran was wiped before this release first started, so `facts_missed` is the documented refusal. The judge meant to allow that, but asked whether the release was older than 0.2.0.
- **A key that was called revoked: the contract's judge.** Its sponsor had revoked it, and their meeting was cut, so a yes would have been wrong. That judge now has the design's judge's rule for this.
- **A newcomer that held facts back: the judge.** The refusal named a new device that had called while the disk was full. The judge knew only the fleet's own devices as peers.
- **A fleet that never settled: the product,** the older [bug 8903](../bugs/bug-8903-a-phone-that-is-dialed-asks-span-by-span.md), which is open.
- **Two partial meetings in that fleet: not traced.** In each, a whole device dialed a partial one, and ended with "some facts could not be reconciled" for six honest subtrees. They resemble [bug 2604](../bugs/bug-2604-a-new-admin-on-a-partial-device.md). Whether the speed work bred them is not known.

So the judges were changed in four places, each with a test of both outcomes. The records of the third and fifth fleets were judged again for refusals, and pass. **Nobody else has checked those four changes.**

## The changed tests and judges

| change | verdict |
| --- | --- |
| `tally: None` in literals; the marks of bugs 1751 and 7102 removed; two more cases that the simulator must reach | As strict or stricter |
| The judges' excuses for a key that was called revoked, and for a carrier that has had a loss | Narrower than before, in the simulator and in the checker |
| `a_loss_that_no_index_names_…` also removes the names; `one_loss_leaves_no_doubt_…` has a third case | As strict. The old assertions hold where the names are lost too, and the other case demands a refusal for just that team |
| The simulator lets the rest of a run come too late | A stronger workload, but it dealt a failing seed anew. Its author said so, and another check has traced that seed to bug 7301 |
| The simulator's `team_word_bytes` of 4096 | It evicts words early. Bug 8901 passed its judges |
| `a_revocation_keeps_a_place_behind_floods_…` moved its thieves to other regions | **Looser** than when it landed, which is before any release. [Bug 8100](../bugs/bug-8100-thieves-who-enroll-in-advance-slow-revocations.md) says so, but no marked test holds the case that failed |

## Attacks

| attack | outcome | test |
| --- | --- | --- |
| both sides killed at 14 moments of a meeting with removals in its runs, and asked at every step | no early answer, and the next meeting is complete | `meetings/same_facts/runs.rs` |
| a run that drips and never ends | committed within 400 ms, and acknowledged no sooner | `thieves/same_facts/runs.rs` |
| words about runs and nothing else; a false `Arrived` | no timeout is earned, and nothing counts as acknowledged | the same |
| the peer is revoked in mid-run | a revocation in that run is kept, and the peer's own facts are not | the same |
| 18 false tallies, before and after a compaction | at most 512 are pushed | `thieves/revocations_cross/false_tallies.rs` |
| a team word whose witness is revoked | refused | `meetings/honest_refusals/evicted_words.rs` |
| one whose witness calls again with a gap | **bug 8901** | the same |
| one key in all of a depot's places | **bug 8900** | `daemon/meetings/queue.rs` |

By reading only, with nothing found:

- **Deadlocks in the right of way.** Each pause ends after 100 ms. A commit yields its lock only to claims that wait for that same lock, and to a fixed number of them.
- **`Agreed` without vouching.** 0.2.0 counts it as vouched only from a peer in doubt, and such a device does not send it.
- **The two heads side by side,** and the marks of a key that is both admin and device.
- **Comparing before the echo** changes no byte. An outsider may learn something from its time, and the manual says that timing is not hidden.
- **Costs that remain.** Where the hard limit on open files is 1,024, the queue has 42 places, so a depot takes 170 callers at once where it took 256. A revocation in a chunked or large body waits with the uploads, for up to 30 s behind clients that stall.

Not run: the strict check, the drills, the simulator, a release build, the long first flight, and patient thieves beyond the tests of their author.
