# Running a whole fleet

> **The runs were of the first design.** [docs/fleet.md](../../docs/fleet.md) says how a fleet is run now.

The figures are in [results/fleet](../results/fleet/README.md). Those below are of the first runs, at `499a6a3`, unless said otherwise.

## The problem

`meetsync-lab run` is one process that sees every node and gives each to one event at a time. A fleet of 40,000 needs 1,000 small
machines, some of which fail, and 940,000 meetings must fit in minutes without changing what happens inside one.

## Who decides when a meeting starts

| option | tried | for | against |
| --- | --- | --- | --- |
| a master | no | simple | its failure, or a partition, ends the run |
| each device waits until its next peer is free | no | no overlap, so judging is exact | a dead or slow machine holds up its peers, and they theirs; the end time is unknown |
| a fixed timetable that reserves each meeting's whole length | no | no overlap, no waiting | a driver has some 250 meetings of 3 s, and most are over in under one |
| **a fixed timetable that reserves 1 s or 10 round trips** | yes | no waiting, a known end, and each device keeps the scenario's order | meetings overlap |

For 40,000 devices the timetable takes 936 s at speed 20 and at most 1.5 meetings a second a machine, 646 s at 30 and 3, and
578 s with no limit, when the busiest devices alone set the pace. We chose 25 and 2: 739 s. On 100 machines that left them
8% busy at the median and 25% at the 99th percentile, and 99% of links came up within 7 ms of their time.

Overlap has a price. A meeting is judged only on what its sides held when it began, and the first version of that rule was wrong: it
ignored a flooder's revocation that came midway from another meeting, and reported a broken promise on 10 machines.

## Keeping the ideal honest

Dropping every failed meeting from the ideal would excuse any fault of the lab or the product. So a meeting leaves it only if the histories show a machine
down, or if whoever split the network names the partition. That paid at once: on loopback, 6 meetings were "lost for no known reason".
The likely cause: the lab connects 12 s ahead, and did not connect again to a machine that had died and rejoined meanwhile. With that mended, none was lost so in the first runs on 10 and 100 machines.
In the second on 100, 77 were, nearly all of one machine in the minute after the partition was healed. Naming a longer partition would have excused them; they stay misses.

A link may come up as much as 3 s late, which happens as a partition heals. Such a meeting then runs after the next one, and that cost 21 of
the first runs' 22 late pairs and the 99.9% target on 10 machines. They stay counted as misses. The remedy, not yet made, is to give up a meeting that has missed its reserved second.

## Getting ready

On one core the world of 3 million facts took 4.7 minutes, signing the flood 0.8, and handing it to its thief 1 more (270 to 395 s for the
first two, over 100 machines). Copying the world from one machine to ten at once took 40 s. The signed facts stay on disk, so a machine rejoins in about 3 s.

## Histories

A meeting is a step number and ten small integers, since the scenario says the rest. With the samples and the times of revocations that
came to 36 KB on the busiest of 100 machines, with no compression. The history is rewritten every 5 s, so a machine that dies for good takes its last seconds with it.

## The client of the local API

The lab keeps two connections to each device, through the program's own client, which frames HTTP in 80 lines over `httparse`. Two crates were considered in its place.

| client | open files a connection | the caller's CPU for a request, and on a new connection | |
| --- | --- | --- | --- |
| **ours** | 1 | 16 µs, 37 µs | |
| `hyper`, with a runtime on the caller's thread | 6 | 26 µs, 130 µs | 48 lines. 2,000 devices would need 24,000 files, where the limit was 20,000 |
| `ureq` | | | not built: a Unix socket needs a connector, a resolver and a transport of our own, on an API outside its semver |

The times are medians of three runs of 3,000 requests, on a busy machine. They would not show in a meeting's time; the files decided it.

## Simulation

The simulator of `meetsync-sim` runs the real library, but a meeting costs some 30 ms of processor and a week has 25 million. The forecast uses bit
sets and three measured numbers a link. It came within 2% of the final backlog in three real runs, and within 15% of the facts a meeting.

## What went wrong

- **The 1,000 machines never came up.** To save making the world on each, we added 890 to the 110 of the rehearsal, in one step that we had not rehearsed.
  It had not finished after 28 minutes, when all were shut down. The first 110 had taken 4 minutes against an expected 2, which was the warning.
- The first run of 2,000 devices chose a free port for the lab and then started the devices, one of which took it. The lab now binds first.
- We expected the flood to dominate. Its thief has only a few meetings before it is revoked, so 3 of 89,987 ended honest. What we did not expect is that
  a small piece of it goes round for good: nearly half of all meetings had a side with some.
- We expected the link's speed to set the break-even rate. For the slowest 1% it is how seldom they meet: they fall behind at a quarter of the median device's rate.
