# A flood's slices yield

## The problem

In the lab, a meeting of 8 s beside three floods was cut before 240 KB of honest facts had crossed ([bug 11910](../bugs/bug-11910-three-floods-cut-a-meeting.md)). The target is that honest facts cross within twice their own airtime plus four round trips, beside one to ten floods of any shape.

The suite had not seen this, because its network has three regions. There every region has over a quarter of any difference, and is divided at once. With twelve regions, traces of the leader's questions showed three causes.

1. **History waited for heads, and heads for history.** Several floods make a large backlog. History then waited for the heads while any question was open. But heads are due early only if the last tier alone is large, and otherwise wait for 128,000 bytes. So the search asked one question at a time on an idle link. An honest backlog of a little over 4,096 items meets the same conditions.
2. **A region that was not divided yet waited behind every flood that had been found.** All such regions share one line of the fair queue. Each division put that line back by a slice, and needed room in a lookahead that the floods kept full. The honest teams of the tenth flooded region came last.
3. **Each honest slice was paired with a slice of junk.** A slice of many light teams has one share, like the one team beside it. A slice of revoked keys also takes twice the bytes that it is charged.

## What was changed

All of it is in the leader's order of questions (`meeting/reconcile/leader/floods.rs`). A listener of release 0.3.0 leads as before.

- History waits for heads only if they are next.
- A large part that differs over eight times as much as the median part is taken for a flood. So are one key's own admins and devices, if they are most of a large difference. For subkeys that rule bred [bug 12920](../bugs/bug-12920-a-long-meeting-ends-in-a-slow-search.md). The light parts beside such a part are not.
- A flood's slices wait for the lines of the sponsors on their own chain, until they have earned an eighth of what was asked for. They do not count against the room of other tasks.
- Once a region has turned out to be mostly a flood, the other large regions are divided at once.
- Markers of members do not yield where the members are agreed, since those revoke keys that the peer may trust. Revocations and removals that are announced, named or probed for do not pass through the search, and are not affected.

This is no [ration](ration.md) and no [lot](lot.md). Nothing is left out, and a flood has all of a link that nothing else needs.

## Measured

The tables have round trips of the standard link, in virtual time and with one seed, until the last honest fact had crossed. Each thief has 3,000 facts. A cell is the worst of three cases: the dialer has the floods, the listener has them, or each has floods of its own. The mixed floods are revoked devices, made-up admins, rosters and enrollments in turn. "Never" means not within 400.

| 12 regions of 8 teams | target | rosters | revoked subkeys | revoked devices | mixed |
| --- | --- | --- | --- | --- | --- |
| 300 facts, 3 thieves | 20 | 13, then 13 | **96, then 15** | 11, then 11 | 18, then 18 |
| 300 facts, 10 thieves | 20 | **141, then 17** | **never, then 21** | 27, then 23 | 27, then 25 |
| 1,323 facts, 3 thieves | 71 | **76, then 41** | **124, then 44** | 48, then 49 | 65, then 71 |
| 1,323 facts, 10 thieves | 70 | **244, then 49** | **never, then 55** | 54, then 52 | 82, then 94 |

| 3 regions of 8 teams | target | rosters | revoked subkeys | revoked devices | mixed |
| --- | --- | --- | --- | --- | --- |
| 300 facts, 3 thieves | 19 | 13, then 15 | **87, then 19** | 11, then 11 | 22, then 23 |
| 300 facts, 10 thieves | 19 | 14, then 17 | 43, then 22 | 22, then 24 | 28, then 36 |
| 1,323 facts, 3 thieves | 72 | 45, then 43 | 96, then 47 | 73, then 75 | 75, then 66 |
| 1,323 facts, 10 thieves | 71 | 44, then 42 | 73, then 48 | 113, then 78 | 79, then 84 |

The columns of rosters and of revoked subkeys were measured before the rule about one key's own items was added. One thief of any of eight shapes met the target before the change, in three regions.

Where the thieves have filled their allowances, 300 facts crossed within 21 round trips beside three thieves, and within 32 beside ten. That is over seven shapes and both networks, and was measured only after the change.

## What still misses the target, and why

**Ten thieves who enroll or revoke devices miss it by up to a half, and in one case by nine tenths.** Three thieves miss it by a fifth at most. The target for 300 facts is 125 KB of the link, and the facts take 50.

- Any of a thief's markers may be a real revocation, so the search goes down to each thief first, and probes there. Beside ten thieves that took 24 KB of parts, 18 KB of probes and 16 KB of questions and agreements. That is 58 KB of the 75 that are spare, before any answer to a probe.
- In ten full subtrees the probes and accounts took 46 KB.
- The rest is not forced. Once all honest spans have been asked about, the floods get their regions' shares. An honest span can then become overdue, and is searched for again.

## What did not work

| tried | result |
| --- | --- |
| Only the first rule, and heavy children yield to their light siblings | Three floods met the target in twelve regions. Ten were as slow as before, since the honest teams were still hidden in undivided regions |
| A flood yields to every other task | An honest region that was taken for a flood got an eighth of the link beside a thief who was not: 670 facts where a test demands 1,000. A thief can choose not to stand out. So a flood yields only to the lines above it, which a thief cannot fill |

## Costs

- An honest surge in one team, beside a backlog in the teams around it, gets an eighth of the link until those have been asked about. The link does not idle for that.
- Like floods of rosters in all regions look like an even backlog, so heads go first. That takes two or three round trips.
- Three of the mixed cases are slower than before, by 6 to 12 round trips, and a fourth by 5. Whether that holds for other seeds was not measured.
- The tables were not measured again after [the last change](../bugs/bug-11903-an-even-backlog-is-taken-for-a-flood.md) to when heads are due.
