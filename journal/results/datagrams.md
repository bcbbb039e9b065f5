# How much sooner a revocation arrives with datagrams

A simulation of 40,000 devices, not a measurement. Every row plays the same meetings, with 64 revocations signed over one day.
The figures are hours until a revocation has reached that share of the 34,225 devices that are always on: the median of the 64, and the slowest.

| teammates in earshot | long-range stations | 50% | 99% |
| --- | --- | --- | --- |
| none | none: **meetings alone** | **2.4**; 3.0 | **4.8**; 5.4 |
| 5% | none | 2.1; 2.6 | 3.3; 3.8 |
| 25% | none | **1.9**; 2.4 | **2.7**; 3.2 |
| none | 5 | 2.4; 3.0 | 4.8; 5.4 |
| none | 25 | 2.3; 2.8 | 4.7; 5.3 |
| 25% | 25 | 1.6; 2.4 | 2.4; 3.1 |
| *if the revocation is signed beside a station:* | | | |
| none | 5 | 2.0; 2.3 | 4.3; 4.7 |
| none | 25 | 1.6; 1.7 | 3.9; 4.1 |
| none | 100 | 1.2; 1.3 | 3.6; 3.8 |
| 25% | 25 | **0.9**; 1.1 | **1.7**; 1.9 |

<img src="fleet/forecast/datagrams.svg" alt="The share of the fleet that a revocation has reached, by the hour" width="720">

- **Bystanders shorten the tail.** The last to hear are the devices that seldom meet, and they can overhear.
- **A few long-range radios alone gain almost nothing.** By the time that meetings have carried a revocation to one of 5 stations among 500 camps, it is in many camps already.
  They pay when whoever signs it can reach a station.

## Assumptions

All but the first two are invented, and the figures depend on them far more than on meetsync.

- A meeting costs what it did in [the run on 100 machines](fleet/README.md).
- The timers are those of `Broadcast`, with turns of 10 s: up to 12 sendings over about eight hours, less the repeats that a device has overheard. The simulation has its own copy of that rule, and runs none of the library.
- Who meets whom is the [fleet's model](../../docs/fleet.md): teams of 16, camps of 80, and drivers between them.
- **Earshot.** Every device but a driver's broadcasts. Each pair of teammates is in earshot with the stated chance, drawn anew every 20 minutes, and then loses nothing. Other teams hear nothing.
  Being in earshot leads to no extra meeting. An app that dialed everyone in earshot might gain as much without datagrams, at the cost of those connections.
- **Stations** are ordinary devices that are always on, spread evenly over the ring of camps. Each hears the next one on either side, however far that is, and loses 30% of the datagrams.
- No two datagrams collide or wait for a turn, every revocation fits, and every hearer holds the enrollment. There is no thief.

With seeds 2 and 3, the medians of the first and third rows differ from these by 0.05 hours at most. Devices that are off for days are left out: no radio reaches them.

```sh
git show af4eb1e:results/fleet/100-machines/report.json | jq '{link_costs: .meetings.by_link}' > costs.json
lab="meetsync-lab fleet datagrams --costs costs.json"    # 8 and 5 CPU-minutes
$lab --out fleet/forecast/datagrams
$lab --earshot 0,25 --stations 5,25,100 --signed-at-station --out fleet/forecast/datagrams-from-a-station
```

Every case: [signed anywhere](fleet/forecast/datagrams.txt), [signed beside a station](fleet/forecast/datagrams-from-a-station.txt).
