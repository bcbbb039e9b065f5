# Where the time goes, with 40,000 devices

The main job is the meeting, and its figure is the slowest 1% of the time until a carried revocation is in force. This is [one run](../decisions/whole-fleet-third.md) of `bfbd09b2` at full size: 40,000 processes of 3 million facts on 125 virtual machines, with two floods, a partition and power cuts.
It covers four hours of the schedule and 920,769 meetings. [The lab](../../docs/fleet.md#where-the-time-goes) measured every figure, and [its summary](../../bench/results/fleet/0-whole-fleet/summary.txt) has the other links too. [The run before](where-the-time-went.md) explains how to read the rows.

**A typical revocation took 1.8 times its limit, and the slowest 1% took 10 times.** In the run before, those were 3.4 and 41 times, on busier machines.
The machines differ in speed by up to 2 times, their network tunnels use their own cores, and their hosts took cores away. All of that is in these times.

## The table

Requests are on the standard link: 1,000 kbit/s, and 50 ms for a round trip. "Typical" is the mean of the middle tenth, and "slowest 1%" the mean of those. The last two columns leave out the meetings whose machines had 10% of steal or more.

| | typical | slowest 1% | little steal: typical | little steal: slowest 1% |
| --- | --- | --- | --- | --- |
| **A carried revocation, ms from link-up until in force** | **52** | **338** | **51** | **257** |
| the limit: half a round trip, 72 bytes of airtime for each key, one sync | 30 | 33 | 30 | 33 |
| until the giver has spoken, and the taker has the connection | 4.6 | 18 | 4.0 | 8.5 |
| on the link: half a round trip, and the airtime of all that went before | 35 | 44 | 35 | 46 |
| **further round trips,** with the peer's work and the taker's earlier work | 0 | 67 | 0 | 49 |
| waiting for a processor | 1.4 | 55 | 1.0 | 37 |
| verifying | 0.4 | 0.7 | 0.4 | 0.6 |
| **other computing** | 2.3 | 88 | 2.2 | 86 |
| waiting for the commit lock or a turn | 0.0 | 0.6 | 0.0 | 0.2 |
| on disk | 6.4 | 36 | 6.2 | 14 |
| asleep otherwise | 0.2 | 5.0 | 0.1 | 1.2 |
| the test's own: a late radio, and hearing of it | 2.0 | 23 | 1.7 | 15 |
| **A whole meeting, ms until both have hung up** | **506** | **4,214** | **526** | **4,132** |
| the limit: 2 round trips, and 122 bytes for each honest fact that differs | 306 | 106 | 325 | 106 |
| facts moved; % of these meetings beside a flood | 215; 8 | 2,283; 93 | 234; 7 | 2,364; 93 |
| on the air | 303 | 3,166 | 329 | 3,268 |
| one side's threads: waiting for the link or the peer | 441 | 3,673 | 463 | 3,641 |
| waiting for a processor | 8.7 | 424 | 6.5 | 339 |
| verifying | 7.9 | 55 | 8.2 | 53 |
| other computing | 25 | 294 | 26 | 297 |
| waiting for the commit lock or a turn | 0.0 | 1.5 | 0.0 | 1.1 |
| on disk | 13 | 249 | 12 | 213 |
| asleep otherwise | 2.6 | 51 | 1.6 | 33 |
| **Until so many were done** | **half** | **90%** | **the last** | **the limit** |
| machines set up, s | 157 | 185 | 247 | not worked out; the fastest took 131 |
| machines that had played the four hours, s | 2,960 | 2,961 | 2,965 | the timetable |
| machines that rejoined after a power cut, s from the command | 21 | 26 | 28 | not worked out |
| devices that had the median revocation, minutes of the schedule | 133 | 173 | after the run | 136, 176 and 213 in the ideal |
| **% of a machine's cores** | **the median machine** | **90% are under** | **the highest** | |
| computing: the devices | 16 | 18 | 20 | |
| computing: the lab, with its radios | 3.2 | 3.7 | 4.4 | |
| sending and the rest: tunnels, the kernel's workers, the machine's own services | 12 | 13 | 15 | |
| of the three rows above, the network's interrupts | 2.0 | 2.2 | 2.4 | |
| steal: kept by the host | 3.4 | 6.8 | 24 | |
| idle, waiting for the disk | 1.6 | 1.9 | 2.2 | |
| idle, waiting for the next meeting or for a link | 64 | 69 | 78 | |

## Why the last were last

| who | why |
| --- | --- |
| the slowest 1% of revocations | **More work on a busy machine.** 81% were on a machine over 80% busy, against 14% of all. 95% were beside a flood, against 76%. 84% carried over 3 keys, against 40%. 59% had 10% steal or more, against 21% |
| | No causes: release 0.3.0 on a side (19%, against 18%), a partial device (8%, against 9%), or a phone's flash (36%, against 37%) |
| the slowest meetings | They moved junk: 93% were beside a flood, and the link was busy for three quarters of their time |
| the last tenth of the devices to get a revocation | **Waiting for others.** 99.9% of them had it no later than the ideal, and so only waited for a meeting |

## What stands in the way

1. **The taker's own time beside the live flood.** It is the largest part of the slowest 1%, with or without steal, and is about four times as large for a listener as for a dialer. The table calls it "other computing", but [that row also held waits for a core, a turn and the disk](../bugs/bug-13200-waiting-is-timed-as-computing.md). A profile on one machine found little computing there.
2. **More than ten keys need a second flight,** which takes about 2 round trips by itself. About 3% of the carriers on quiet machines had that many.
3. **The live flood keeps machines busy.** It took 36% of all airtime, and a side of a meeting cost 263 ms of processor in the last hour.

The 21 to 28 s of a rejoin are those of a whole machine, which starts 320 devices on 4 cores. They were not traced. One cold start takes [about 130 ms of processor time](../bugs/bug-13201-a-cold-start-waits-for-each-roster.md) until it is ready, which would make 10 s for 320.
