# Where the time went in the second run of 40,000 devices

The main job is the meeting, and its figure is the slowest 1% of the time until a carried revocation is in force. This is [one run](../decisions/whole-fleet-again.md) of `dfa01dd8` at full size: 40,000 processes of 3 million facts on 125 virtual machines, with two floods, a partition and power cuts.
It covers four hours of the schedule and 919,411 meetings. [The lab](../../docs/fleet.md#where-the-time-goes) measured every figure, and [its summary](../results/fleet/40000-devices-second/summary.txt) has the other links too.

**A typical revocation took 3.4 times its limit, and the slowest 1% took 41 times.** On machines under half busy, those were about 1.6 and 7 times.
The machines differ in speed by up to 2 times, their network tunnels use their own cores, and their hosts took cores away. All of that is in these times.

## The table

Requests are on the standard link: 1,000 kbit/s, and 50 ms for a round trip. "Typical" is the mean of the middle tenth, and "slowest 1%" the mean of those. The quiet columns have only meetings between upgraded devices whose two machines were both under half busy, which are 15% of those that carried a revocation.

| | typical | slowest 1% | quiet: typical | quiet: slowest 1% |
| --- | --- | --- | --- | --- |
| **A carried revocation, ms from link-up until in force** | **100** | **1,245** | **47** | **203** |
| the limit: half a round trip, 72 bytes of airtime for each key, one sync | 29 | 31 | about 29 | about 30 |
| until the giver has spoken, and the taker has the connection | 6.0 | 33 | 3.8 | 4.0 |
| on the link: half a round trip, and the airtime of all that went before | 45 | 57 | 32 | 72 |
| **further round trips,** with the peer's work and the taker's earlier work | 33 | 512 | 0 | 98 |
| waiting for a processor | 3.6 | 235 | 0.9 | 2.3 |
| verifying | 0.3 | 1.0 | 0.3 | 0.3 |
| other computing | 2.6 | 162 | 2.0 | 11 |
| waiting for the commit lock or a turn | 0.0 | 15 | 0.0 | 0.2 |
| on disk | 6.4 | 147 | 6.4 | 10 |
| asleep otherwise | 0.5 | 42 | 0.2 | 3.0 |
| the test's own: a late radio, and hearing of it | 2.4 | 42 | 2.0 | 1.5 |
| **A whole meeting, ms until both have hung up** | **501** | **4,536** | | |
| the limit: 2 round trips, and 122 bytes for each honest fact that differs | 291 | 108 | | |
| facts moved; % of these meetings beside a flood | 196; 8 | 1,232; 90 | | |
| on the air | 274 | 1,867 | | |
| one side's threads: waiting for the link or the peer | 422 | 3,541 | | |
| waiting for a processor | 24 | 1,283 | | |
| verifying | 8.2 | 49 | | |
| other computing | 24 | 267 | | |
| waiting for the commit lock or a turn | 0.0 | 9.6 | | |
| on disk | 22 | 481 | | |
| asleep otherwise | 5.8 | 138 | | |
| **Until so many were done** | **half** | **90%** | **the last** | **the limit** |
| machines set up, s | 261 | 337 | 430 | not worked out; the fastest took 161 |
| machines that had played all five hours, s | 2,170 | 2,170 | 2,171 | 2,163 by the timetable |
| machines that rejoined after a power cut, s from the command | 22 | 27 | 88 | not worked out; the fastest took 16 |
| devices that had the median revocation, minutes of the schedule | 133 | 173 | after the run | 135, 174 and 213 in the ideal |
| **% of a machine's cores** | **the median machine** | **90% are under** | **the highest** | |
| computing: the devices | 22 | 27 | 40 | |
| computing: the lab, with its radios | 4.5 | 5.3 | 7.3 | |
| sending and the rest: tunnels, the kernel's workers, the machine's own services | 8.4 | 10 | 13 | |
| of the three rows above, the network's interrupts | 2.3 | 2.5 | 3.1 | |
| steal: kept by the host | 11 | 26 | 60 | |
| idle, waiting for the disk | 2.8 | 3.4 | 5.1 | |
| idle, waiting for the next meeting or for a link | 50 | 61 | 71 | |

- The limit counts a sync as 10 ms on the fifth of the machines with a phone's flash, and as nothing elsewhere. For the quiet columns it is estimated.
- A revocation's phases add up. Of the slowest 1%, 85% could be split: a taker of release 0.2.0 cannot time itself. A meeting's threads run side by side, so theirs do not add up.
- The slowest meetings are those furthest above their limit, which counts no junk.
- A thread whose virtual core is taken away cannot tell. So steal is inside the other rows of a request, and is only told apart for a machine.
- The ideal passes a revocation on in every meeting of 10 round trips. The run is a little ahead of it, since shorter meetings often do too. Its devices are those that the ideal reaches before the run ends, which is not the whole fleet.

## Why the last were last

| who | why |
| --- | --- |
| the slowest 1% of revocations | **More work on a busy machine.** 98% were on a machine over 80% busy, against 42% of all. 93% were beside a flood, against 73%. 79% carried over 3 keys, against 40%. 84% had 10% steal or more, against 62% |
| | Lesser causes: 28% had release 0.2.0 on a side, against 18%, and 5% came within a minute of a rejoin, against 1%. Flash was no cause: 29%, against 37% |
| the same on quiet machines | **Waiting for the peer.** 97% were beside the flood that is never revoked, and 88% carried over 3 keys. They needed a second or third flight |
| the slowest meetings | They moved junk: 90% were beside a flood, and their honest facts needed 8 ms of airtime |
| the last tenth of the devices to get a revocation | **Waiting for others.** 99.7% of them had it no later than the ideal, and so only waited for a meeting |
| the last machine to rejoin | **A slower machine.** Its host kept 59% of its time over the run |
| the last machines to be set up | Probably slower machines. The last three had 19 to 53% steal during the run, but set-up itself was not sampled |

## What stands in the way

1. **The first flight has five places, and a meeting at this size often carries more.** 40% of the carriers had over 3 keys. A key that misses the announcement cannot be in force before about 1.8 round trips, since [no flight can go before the proof of liveness](../rejected/dated-first-flight.md).
   So twice the limit is out of reach for them, however fast the code. Beside the live flood the slowest need a third flight too.
2. **The live flood makes the machines busy.** A side of a meeting cost 62 ms of processor before it had spread, and 245 ms once 77% of the meetings were beside it. A revocation in a later flight probably waits behind that work, which shows as "other computing".
3. **Nothing else is large.** On quiet machines the signatures take 0.3 ms, the commit lock nothing, and the taker's whole work about 10 ms, with the flash. Faster code can gain little for one key.

In a whole meeting, signatures are only a quarter of the computing, and the meeting's own thread waits for the link for 84% of its time.
