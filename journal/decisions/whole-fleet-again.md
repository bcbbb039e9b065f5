# The whole fleet again: 40,000 devices, with slack

## The question

**Do 40,000 real processes of 3 million facts pass [all six checks](../../docs/fleet.md#what-is-checked) on machines that are not saturated, through power cuts at the peak of the surge, a lost machine and a partition? Where does their time go, and what changes in an hour at 200,000 facts a day?**

[The first run](whole-fleet.md) missed three of five checks, mostly while its machines were over 95% busy. So it could not tell the product's share from the test's.

One machine cannot answer. The devices need 450 GB of memory, and it has 125. In a fleet of 4,000 a revocation goes round before the next is signed, so few meetings carry several. And only separate machines have a disk that loses power and a network that splits.

The fleet on one machine still misses the sixth check, so this run does not follow a pass there, and we expect it to miss that check too. It is for the table of where the time goes at full size, and for what only 40,000 show.

## The plan

| | the first run | this one | why |
| --- | --- | --- | --- |
| machines | 150 of 2 cores | 125 of 4 | In a rehearsal at the same load, the hosts kept up to half of the cores' time, and one of three machines of 3 cores was saturated. With more than 320 devices, a machine's disk of 8 GiB could fill |
| meetings a second, in all | 675 | 500 | The run must fit into an hour with its set-up |
| cores for each 100 of those | 44 | 100 | The first run's worst phase needed about 40 on the median machine, and machines differ in speed by up to 2 times |

We expect the median machine to be under half busy. The schedule, floods and faults are the first run's, with 20 removals from rosters and the busy hour added.
