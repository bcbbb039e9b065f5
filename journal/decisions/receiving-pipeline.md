# The receiver unpacks, checks and commits beside the link

## The problem

One thread read the link, unpacked, waited for the checks, committed and reconciled, in turn. A profile of a week's backlog (140,000 facts onto 3 million)
showed it busy 80% of the time, and more cores did not help. While it synced, nothing was read or answered: an announced revocation held up the handshake,
and 300 facts took about 40 syncs, since each read made a commit of its own.

## The design

A meeting queues the peer's facts in a `Pipeline`, and takes back results. There are four jobs: unpack (in order), check (side by side), commit (all that is ready),
and commit pushed revocations (at once). The pipeline starts no thread. A `Driver` starts up to five when there is work, and they end with it.
A session without workers does the same jobs in the call that queued them. The simulator gives half of all sessions a worker, and runs its jobs late and in random order.

**Every message that came behind a fact is held until that fact is committed.** So the rest of the meeting cannot tell the pipeline from a slower link,
and no rule about acknowledgements, late facts or agreements changed. What is new is the moment between a commit and the meeting's hearing of it.
There the facts look like another meeting's, which was always possible. Two things needed care:

- The peer's own revocations would be sent back to it as news. So their keys are noted when they are checked, before any view can show them.
- The session still called a revoked peer admitted ([bug 1150](../bugs/bug-1150-pipeline-gaps.md)).

| when | what has arrived and is not committed |
| --- | --- |
| the link goes, a frame is broken, or the time is up | is committed before the meeting reports |
| the peer turns out to be revoked | is committed, as if it had come in one read. Nothing later is. Its own refusal may lie behind those facts, and they may be an honest carrier's revocations |
| the peer ignores the window | is committed before any more is read |
| the disk fails | is dropped, but the revocations that were unpacked go to the home |
| the meeting is cut for its memory | is dropped, but for [the pushed revocations](../bugs/bug-1240-revocations-that-wait-for-a-worker.md). None of it was acknowledged |

Workers have turns of their own in [the budget](budget.md), shared by subtree. Unpacked facts exist only while a worker of their meeting has a turn, so the turns bound them.
One meeting never takes the last turn. An announcement takes none: it is five revocations, once, and a crowd's must share their syncs.

## Other designs

None of these was built.

| design | why not |
| --- | --- |
| the whole session on a second thread | The link is served, but checking and committing still alternate |
| the meeting hands out each stage's job, and takes its result | Two more wake-ups for each batch, and all stages stall while it sums a span. A simulator that held a job would block the meeting's end |
| questions and acknowledgements overtake uncommitted facts | A revocation in reply goes ahead of its acknowledgement, and a late fact ahead of `Agreed`. Each such rule would need a new argument |
| one thread that commits for the device | The store's group commit already shares syncs, and the library would own a thread |
| a commit gives up its turn while it syncs | More than six meetings could share a sync. But a thief's many meetings would all queue for the lock ahead of an honest one, with their facts in memory |

## What each change gained

Single runs, with both sides on the same 4 cores of **a machine with twice as much work as cores**, and no link-time optimisation. Counts are reliable, CPU time drifts by a fifth,
and wall time says little. The table is of one build, with syncs that only sleep.

| | a week | its syncs | receiver's CPU | syncs for 30; 300 facts |
| --- | --- | --- | --- | --- |
| no workers, syncs of 0 ms | 12.3 s | 1,203 | 13.4 s | 8; 24 |
| workers | 12.4 s | 1,229 | 14.4 s | 6; 12 |
| no workers, syncs of 10 ms | 23.8 s | 1,802 | 16.1 s | |
| workers | **14.9 s** | 1,237 | 16.0 s | |
| and batches of 64 KiB, not 192 | 11.1 s | 1,286 | 18.0 s | |
| or a send window of 300 ms, not 120 | 9.5 s | 918 | 15.5 s | |

- **With the old sender, the pipeline gained nothing:** 21.1 s against 22.2, and 4,050 syncs against 2,913. It committed each trickle at once. We had expected the receiver to bind first.
- A lone meeting may unpack a whole window, in batches of 192 KiB, not 1 MiB in batches of 96. That took the week from 1,328 syncs to 1,070, for 2 MiB at the peak.
  We had taken 1 MiB for a window's worth. But a fact counts as four times its packed size, so it was 1,900 facts.
- A commit now says where its records lie, so no new fact is read back. That was 3% of the receiver's CPU. All work on results is now under 1.2%.
  The first try ended each range inside the commit's last record, and half of all seeds then reported false damage.
- Smaller batches are not taken: they cost an eighth more CPU, which is what binds on idle cores.

## Where it stands

With the changes to the sender, the checks and the syncs too, measured as above, but with the machine half as busy. **Every target but the syncs is missed there.**

| | now | target |
| --- | --- | --- |
| a week, both sides sharing 4 cores | 5.0 s | 3 s |
| with syncs of 10 ms; the receiver on one core | 6.2 s; 11.7 s | 4 s; 8 s |
| CPU of both sides for 0; 30; 300 facts | 3.1; 11; 42 ms | 2; 6; 28 ms |
| syncs for 300 facts | 6 | 6 |
| the receiver's peak | 53 to 62 MiB | 64 MiB |

## What binds now

- **CPU.** The receiver takes about 80 µs a fact here, and the sender 26. A profile at 90 µs showed signatures 30%, lookups ahead of the commit 20%, the commit 14%, unpacking 12%, answering questions 11%, merges 7%.
  Over half of unpacking is finding a signer or an earlier roster in the store. It got no cheaper.
- **The send window.** It holds what was acknowledged in 120 ms, and that includes the receiver's check and up to two commits. If those take longer, the two sides fall into lock-step.
  A longer one is faster, but each step of the search for a revocation beside a flood would wait as much longer. So it stays.
- **A commit with any revocation takes six syncs,** so 300 facts take six only if they come in one flight.

## Commits that are still on the link's thread

A stranger's chain, a refusal's revocations and those that a refused peer hands over, orphans, and the marking of a key with very many enrollments.
In each the meeting's next message depends on the result. If the system refuses a thread or a descriptor, the session does all jobs itself.

## Tests that were restated

| test | what differs |
| --- | --- |
| `many_keys_get_the_time_of_one_however_long_their_turns_are` | It moved from `budget.rs` to `turns.rs`, with the type that it tests. Its numbers are the same |
| `facts_that_cannot_be_rebuilt_give_way_to_other_meetings_too` | It calls `accept`, `release` and `take_receipt` in place of `take`. Its numbers are the same |
| the planted bug `full-subtree-not-probed` | It now leaves out the survey too, since one call starts both |
