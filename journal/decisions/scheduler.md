# Finishing the scheduler

## The problem, and how we knew

The scenario `floods` failed beside a million junk revocations, `day-behind-weak` never caught up, a week's backlog on a fast link took 30 s where the first design took 9,
and the slowest ordinary syncs all followed an admin's revocation. The saved floods have only thousands of facts, and showed none of this.

So we ran two real stores of 2,500 teams and 300,000 facts over a link in virtual time, with the lab's own filler and floods, and counted the bytes of each kind of message.
Beside floods and on the fast link, each side's CPU time counted as time. That harness was not kept. [Real devices](#on-real-devices) do 5 to 12% worse.

| in virtual time | before | after |
| --- | --- | --- |
| 300 honest facts beside a million junk revocations, slowest | 1.26 s | 0.66 s |
| the same beside 200,000 enrollments, and as many rosters | 1.66 s, 1.53 s | 0.64 s, 0.64 s |
| a week behind: facts in a meeting of 3 s, mean | 2,002 | 2,394 |
| a day behind on the weak link: meetings to catch up | 52 | 45 |
| a week's backlog on a fast link, if the listener receives; if the dialer does | 16.6 s; 9.9 s | 10.6 s; 9.3 s |
| 300 facts after an admin's revocation, in floors: median, slowest | 1.30, 1.53 | 1.26, 1.29 |
| 100 to 4,000 facts, on one side or both: median, slowest | 1.33, 1.51 | 1.32, 1.48 |

On the fast link the receiver now computes for 99% of the time, so what is left is [the processor's](processor.md).

## Where a backlog's bytes went

A weak meeting that moved 322 facts spent 19 KB of its 94 on dividing all 25 regions and on the small spans between them, every time. Another 22 KB were sketches and `Want`s, two thirds of them for facts that the cut left behind.

A span is cut *between* children, so a region's part belongs to the root's own line until it has been divided. That line had a share like a region's, a division cost it only 640 bytes, and no deeper span counted against it.
So it was never its turn to wait.

| option | week, facts a meeting | day on the weak link, meetings |
| --- | --- | --- |
| before | 2,002 | 52 |
| a division is free, so that its subtree's turn goes on | 1,889 | 61 |
| the same, with turns of 32 KB as in deficit round robin | 1,963 | 62 |
| the same, and a division holds a whole slice of the lookahead | 462 | did not end |
| every open span counts against a division, which is charged 12 KB all the way up | 2,279 | 46 |
| **the same, but only its own line is put back, by one slice** | **2,361** | **45** |

The first three failed because they charged the region, which was not where those spans waited. Charging all the way up also takes from an honest region's share, for bytes that never cross.
Slices of 128 or 192, and a shorter lookahead, changed the weak link by less than a meeting. A lookahead a third longer brought 2,500 facts from 1.40 to 1.36 floors, but put a saved flood over its limit, and was not kept.

What remains beyond a packed fact's 131 bytes is 17 for its share of a sketch, and 8 for its name in a `Want` if the listener lacks it. A cut wastes the sketches of about one slice.
The link idles for 3 to 4 round trips of a backlog's meeting, while the first slice is found. Less than that needs other messages.

## Floods

| what we saw | the rule now |
| --- | --- |
| Junk marks were divided for a second, or 80 KB of `Parts` crossed, before any honest fact | One key's own items hide nobody's work, so they are divided only as there is room. A part with over a quarter of its parent's *difference* is followed down at once |
| The leader divided without asking, guessed that honest teams differed, and asked about each in turn | It does so only where the follower has at most 256 items, and 32 times before it has to wait for room |
| Then slices of junk marks took the place of the search for revocations | A crowded sponsor's own marks are left to the probes, and are no part of that search |
| Slices just under the full size always slipped in ahead of an honest region's division | Only the search for revocations lets a lighter task start sooner |
| Rosters of 85 bytes under a ground twin went again at 33 KB, ahead of the queue, for minutes | A retry waits in its key's share, and is charged to it |
| A span was not agreed until all that was sent before it was through, huge facts included | It waits for its own items only |
| Each level down to huge facts waited to be overdue by 32 KB | By one window. One key's own span is never overdue, since dividing it frees nobody |

Following only a part with over half of the difference would miss two equal floods. An eighth cost a backlog 2%.

The known misses of the saved floods went from 13 to 5. Three of those that went had been mended by other work, such as [the announcements](announcements.md).

## After an admin's revocation

The listener asks before the dialer's announcement has arrived, so its estimator still counts the subtree that is about to be cut off. Waiting for the announcement would cost every meeting about 10 ms.
Instead the follower, which sees from the listener's announcement what it lacked, estimates again with those subtrees' former items added, and takes the smaller figure. It counts up to 16,384 entries of the index, so the busiest teams still cost a division.

## Fewer rules

Each rule was switched off in turn. The 20 saved floods ran with two salts each, and with the announcements off, since those otherwise carry nearly every revocation. The backlogs, the uneven traffic and two large floods ran in virtual time.
The table has the largest loss. Times for `huge-facts-overdue` swing between 6 and 11 s with the salt alone, so that case is weak evidence.

| rule | without it | |
| --- | --- | --- |
| other facts wait during the search for revocations | a revocation in 8.3 round trips, not 6.4 | kept |
| but not a negligible difference | 7.2, not 4.8 | kept |
| marks of members have a head start of 8 KB | 8.6, not 5.1, beside a million. It costs honest facts up to 0.6 s | kept |
| large spans of such marks need no room | 7.2, not 6.4 | kept |
| crowded sponsors are probed | 201, not 4.1, below a thief | kept |
| the leader divides alone | 50, not 3.4 | kept |
| a heavy part stands alone | 4.2, not 3.4, and 7 refusals | kept |
| probed marks are no part of the search | honest facts in 3.3 s, not 0.7 | kept |
| what has crossed is taken off the lookahead | a backlog's meeting moves 1,910, not 2,410 | kept |
| every open span counts against a division | 2,055 | kept |
| a division puts its line back | 2,137 | kept |
| no deeper span counts against a slice | honest facts in 3.8 s, not 3.2 | kept |
| overdue spans are divided | 188 refusals, not 40 | kept |
| huge facts go in pieces | honest facts in 2.9 s, not 1.5 | kept |
| later enrollments go along once one was missing | 10 refusals, not 0 | kept |
| a mark's enrollment goes along on a guess | 7 refusals, not 0, though five other figures improve | kept |
| the lighter task goes first | honest facts in 4.9 s, not 3.6 | kept |
| small spans need no room; a part that stands out is followed; each tier has a line; an own span is not overdue; rough parts may be twice a slice | only `huge-facts-overdue`: 7 to 10 s, not 6.1 | kept, on weak evidence |
| the own teams are agreed apart | no loss of speed. It is for the answers after a cut meeting | kept |
| a bolder guess for a few revocations; the keys held longest go first; a cut-off span is widened | nothing here, but a test of each fails | kept |
| other facts wait for the first probe's answer, which ends its message | nothing here, but in the simulator junk then crosses before a hidden revocation | kept |
| unanswered questions are limited to a window | nothing here. 32 answers of 2 KB would be 10 round trips ahead of a revocation's next step, in a flood larger than any saved | kept, unmeasured |
| the search's steps are taken from the queue first | nothing, also on 50 drawn floods | **removed** |
| the own teams wait during that search | nothing, also on those | **removed** |

## On real devices

`meetsync-lab run`, with 3 million facts in each store. The machine's 32 cores were shared, so each figure is given at a load of about 70, and then of about 20.

| | busy | quieter | target |
| --- | --- | --- | --- |
| `floods`, one run across both: 300 honest facts, slowest | | 0.85 s, and all held | 2 s: met |
| `week-behind`: facts in a cut meeting, median | 2,057 | 2,120 | 2,150: **missed** |
| its backlog on the fast link, median | 24 s | 9.9 s | 9 s: **missed** |
| `day-behind-weak`: facts in a cut meeting, median | 399, and 197 facts were left | 414, and the last meeting completed it | passes: **only just, and not on a busy machine** |
| 48 meetings of 100 to 4,000 facts, a quarter after an admin's revocation: floors, median and slowest | 1.40, 1.69 | 1.39, 1.60 | 1.35: **missed**; 1.6 |

Real links idle more than virtual ones: a weak meeting carried 78 KB, against 84. Virtual time leaves out the commits, and these meetings' CPU time too.
So the longer lookahead that we did not keep may be worth more than it seemed, and is the first thing to try.

## Each part keeps its own state

`Shared` had grown to 16 fields that every part could change. Now the leader and the follower read a `Context` and return `Action`s, the late facts and the announcement return what is due, and only `exchange/` carries that out.
The leader used to read its own effects within one call. It now takes one step at a time, and is called again until it wants nothing. No test had to change.

## What is left

[Guessing the difference](sketches.md) and [naming the latest revocations](announcements.md#many-at-once-and-floods) came later, and met the targets above. They changed two rules of the table: the head start is 2 KB, and answers to probes get a quarter of the link.
One is new: a part with over 160 differing members is divided even if it fits a slice, since answers about its neighbours would wait for it.

- An honest span fails once if a revocation cuts off one of its items, and its second `Agreed` then waited behind a window of junk. So no large slice starts while a whole tier is asked about again.
- Huge facts still cost refusals (`huge-facts`, `huge-facts-overdue`): an overdue span is divided one level at a time, at three round trips each.
- The saved floods are close to their limits, and any change of timing moves them by a few tenths of a second.
