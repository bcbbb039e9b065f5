# Preparing a fleet once, and its sixth check

## The problem

Each machine of the fleet of 40,000 made the world (about 560 s on one core), signed the scenario (172 s) and read all 934,000 of its lines. Every device scrubbed within 266 s of its start, which took 57% of the cores in one sample.
Reading the code for this showed two more costs. A device of 077a285c took a whole copy of the world, since `provision --same-machine` no longer makes hard links. And an upgraded device got the default ballast of 96 MiB.

## What changed, and what each gains

One machine's part of 40,000 devices on 300 machines: 134 devices, of which 5 are on 077a285c. One run each, in memory, on a machine that others kept busy, so CPU is the figure to trust.

| | before | after | by what |
| --- | --- | --- | --- |
| CPU to make the world | 700 s, and 430 s for 077a285c's | none | the kit has both |
| time until the facts are signed and the part is read | 52 s | 15 s | `fleet prepare` |
| all CPU until the devices are ready, the worlds aside | 364 s | 171 s | `fleet prepare`, and the two rows below |
| the lab's peak memory | 1,177 MB | 915 MB | a part has about 6,000 meetings, not 926,000 |
| disk of a device of 077a285c | 932 MB | about 10 MB | hard links to a store that its program provisioned once |
| disk of all devices, besides the worlds | 7,739 MB | 659 MB | that, and snapshots that share their files with the one before |

We expected more of reading only a part. Most of the memory that is left is probably the catalog of 4.3 million facts and the sets of the starting backlog, which every machine needs. That was not profiled.
`fleet prepare` itself takes 226 s of CPU, once. The kit then has 1,763 MB of worlds and 547 MB of facts and parts.

A fleet of 96 with 3 million facts, 12 devices of 077a285c and 5 upgrades broke no promise. Its machine was saturated by other work, so its times say nothing. No device had a ballast, but the largest of those 12 took 73 MB, which was not traced.

## Spreading the scrubs

The lab could not do it alone. With no note of a last scrub, a device scrubs 10 to 266 s after its start, and with a recent note after 345 to 600 s. Either way all scrub within 255 s, at 14 times a real fleet's rate.

| option | why, or why not |
| --- | --- |
| start the devices 10 minutes early | the run then has no scrub at all, and the machines are paid for meanwhile |
| a preloaded clock | needs glibc, and would also shift the device's other timers |
| **a restart keeps the hour since the last part,** and the lab dates each note somewhere in the past hour | a few lines in the product. A real phone that restarts often also scrubs less |

The rule was attacked with wrong clocks. A note from the future is not believed. A clock that stands still, or keeps jumping back to just after the note, would put the scrub off for ever on a device that never stays up for an hour.
So one start in 16, drawn anew each time, does not believe the note. A day without a scrub still makes one overdue.

By that rule, 22% of the devices scrub between 345 and 600 s: the sixth whose hour ends by then, and the sixteenth of the others. That is 3 times a real fleet's rate in that window, where it was 14. This is computed, and no fleet has shown it yet. Devices of 077a285c all still scrub there.

## The sixth check

- The lab counts refusals about other teams as it does about a device's own, and does not judge those answers. The rosters of removals are judged, like every scripted roster.
- In the ideal for removals, devices of an earlier release pass them on too. They have no heads, so in a mixed fleet they will cause misses. The report also gives the figure for an ideal in which only this release carries them, and that decides nothing.
- Teams with a removal sign no everyday facts, so the default of 20 changes the filler a little. `--removals 0` gives the earlier schedule, and then misses the check.
