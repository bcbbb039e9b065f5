# The whole fleet a third time: 40,000 devices on machines with room

## The question

**Do 40,000 real processes pass [all six checks](../../docs/fleet.md#what-is-checked) on the code that ended the work on speed, on machines that stay unsaturated? And do partial devices answer rightly for other regions at this size, beside a tenth of devices on release 0.3.0?**

[The second run](whole-fleet-again.md) missed three checks, and its last quarter ran on busy machines. It had none of the later work on heads, on removals or on the first flight.
One machine cannot answer. The devices need about 450 GB of memory, and it has 125. In a fleet of 4,000 the live flood reaches 3% of the devices, where it reached 94% at full size, and few meetings carry several revocations.

## The plan

The schedule, seed, floods, faults and limits are those of the second run. So are the machines: 125 of 4 cores, the fewest whose disks hold the devices.
That run's end needed 160 cores for each 100 meetings a second. So this one plays more slowly: each machine dials at most 2.5 meetings a second, in place of 4.
