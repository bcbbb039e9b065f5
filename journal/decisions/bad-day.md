# The bad day at a depot

## The problem

A crate of 500 tablets is revoked, and 500 devices call one depot at once. Checks under load had found three faults: the depot cut 143 of 200 callers, a restarted one refused 72 of 200 teams whose phones had just called, and 300 heavy API calls took 480 MiB.
The target is that a depot of 4 cores serves all within 10 s, hangs up on nobody who lacks a revocation, and keeps its API's slowest 1% under 50 ms.

The limit: each caller takes 500 revocations and their notices in about 1 s of its link, so at least 50 must be served at a time. And 4 cores have 80 ms for each caller.

## Callers

The first guess was that callers are cut by the 10 s that a displaced meeting gets. The row `bad-day` showed that **99% of the cuts were for memory**. Such a meeting holds about 0.5 MiB, all share 24 MiB, and a caller that is cut begins its search again.

| option | what came of it |
| --- | --- |
| a place's time counts only while the device waits for the peer | Not built. A thief that moves a few bytes would keep newcomers, and their announcements, waiting for 20 s |
| 512 places for displaced meetings, with 192 KiB each | Built. 150 callers took 43 s, with 833 cuts, nearly all for memory. Enough for 500 at once would be over 250 MiB |
| a queue, and each caller brings its own share of memory | Built. The first wave had brought none, so 210 meetings were still cut for memory |
| **a queue, and memory by the size of the crowd** | chosen |

- **Callers are admitted at once, and then wait** (`daemon/meetings/queue.rs`). So the announcements have crossed, and places are shared by proved chains, not by addresses. `max_meetings` and 64 more are served, and 512 wait.
- If no place comes free for 1 s, the caller of the subtree with the fewest places goes in anyway. So liars cost any other subtree about a second.
- A displaced meeting gets 10 s again and again, up to two minutes, while the marks of admins and devices are not agreed and it moves 4 KiB (`displaced.rs`).
- A caller in its handshake is not cut for another while it is the depot that is slow.

One run each, seed 1, stores of 100,000 facts in memory. The depot had 4 cores and **all callers together 4 more, on a machine whose load was 2 to 5 times its 32 cores.** So the times say little about the target, which is not shown.

| build | callers | s until all have the revocations | meetings cut | API's slowest 1%, ms | depot's CPU ms a caller | peak, MiB | s with a kill |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 200 | about 100, until all were complete | 5,285 in a round and a half, when the run was stopped | | | | |
| the queue, shares of memory | 500 | 91 | 839 | 24 | 149 | 145 | 96 |
| the queue, memory by the crowd | 200 | 30 | 72 | 30 | 129 | 114 | 31 |
| as landed | 200 | 34, until all were complete | 77 | 31 | 116 | 116 | 39 |

In the first run with memory by the crowd, over both rounds, 6 meetings were cut for memory, since the first callers were at work before the rest had been admitted. Callers in their handshakes now count towards a crowd.
As landed, none was cut for memory. Of the 77 that the depot ended, 75 had all the revocations and called again for the rest. **The feeds of the other 2 had not shown them all 0.2 s later.**
That was not traced: a starved caller may be that late with its feed, move under 4 KiB in 10 s, or wait 30 s in the queue. 500 callers were not run again.

A profile of the depot with 40 callers (108 ms each): packing facts 34%, decoding sketches and finding their items 15%, the API's questions 8%, and 4% for counting memory. Searches of the index are spread through all of them.
Every caller is sent the same facts, so we meant to keep their packed form. [Caching the searches](repeated-lookups.md) turned out to be what mattered.

What is left:

- Up to `max_meetings` callers get no further memory, so that 64 hostile peers stay within the phone's 64 MiB. About 48 to 64 callers who all lack 1,000 facts can still be cut for memory, and must call again.
- A thief with more than `max_meetings` live keys can make the meetings hold about 190 MiB, and up to 120 MiB more by entering without places. Before, it was 24.
- A caller that has waited 30 s is cut, since it would give up then anyway.

A report had blamed `orphans::offer::choose` for the 2 s of CPU that 200 revoked keys cost each side. In a flat profile of `keys-200`, maintenance took 68% of all samples and the meetings' threads 8%.
Code for orphans, fair order and hashing was 3%. Most was LtHash, sketches and reads of the index, which points at taking the cut-off facts out of the sums. That was not changed.

## Agreements

A partial witness speaks only for its scopes, and a device kept 64 agreements. Raising that number would make every question read thousands, and the search for suspects after a boot is quadratic in them.
So the 64 stay as they were, and one with a partial witness that loses its place becomes a **team word** (`freshness/team_words.rs`), listed by scope, 4 for each and within 16 MiB.
A question that is refused is put again with the words of its own scopes. An answer that was given before costs the same, and the note at rest holds none of them.

The second try sees what a device with a larger cap would have seen, so it proves nothing new. Words are narrowed, ended and outdated like other agreements. A thief who claims many scopes pushes out its own branch's words.
Signing, handovers and the status do not use them.

## Heavy API calls

Lists, views, previews and exports take turns (`daemon/routes/heavy.rs`). Unread replies and large bodies are counted in bytes, so a client that stalls holds no turn.
300 clients for 12 s, on 3 busy cores, with 24,000 facts, while another client revokes:

| call | peak MiB: before | after | median ms of a revocation: before | after | replies a second: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| a team of 500 | 92 | 40 | 527 | 24 | 586 | 207 |
| 1,000 devices | 464 | 46 | 72 | 20 | 0 | 10 |
| a revocation's preview | 554 | 46 | 119 | 22 | 0 | 4 |
| an export | 701 | 52 | 4,915 | 26 | 29 | 21 |

The load was higher in the runs before. The price is that one endpoint now uses two cores at most.
