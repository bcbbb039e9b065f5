# Measuring meetings on the standard link, between any two builds

## The problem

`scripts/speed` took a meeting's CPU on loopback, where 300 facts cost 57 ms and 11 syncs. On the standard link they cost 141 ms and 170 syncs, since each message got its own commit.
Its floods came from one kind of thief and carried no notices. Most of its rows had under 100 samples, so their "slowest 1%" was the single slowest. And it could not let one build dial another.

## Options

| question | options | choice |
| --- | --- | --- |
| what plays the meetings | scenarios, whose judge is the strictest; Python, by the API; a benchmark of the lab | **the lab's benchmark.** A scenario cannot pin a device, read its CPU, or give it bulk work during a meeting. Python cannot sign floods |
| how a device of any build gets its store | each build's own lab; `provision --same-machine`; hard links to a store that the build provisioned once | **hard links.** We first used `provision`, since the lab's reference said that it shares the log. It has copied since 077a285c: 835 MB and 15 to 28 s for each device, on a busy machine. The links, and a `declare-current`, take 1.4 s of CPU. The price is that the lab knows the names of a few files |
| when a revocation's meeting ends | when it is complete; after a fixed time; once the keys are in force | **once they are in force.** Beside 30 thieves a whole meeting lasts about 2 s, of which the first tenth is measured. The rest crosses over loopback, and is checked |
| a meeting's cost | the median; the mean | **the mean,** with the median beside it. A flush that is put off until every tenth meeting would vanish from the median |
| a thief's share of airtime | the fleet report's estimate, from a line through meetings with no flood; two fleets that differ only in the thief | **two fleets.** In a small fleet almost no meeting is without the flood, so there is no line to fit |
| bulk work | busy loops beside the device; its own backlog | **its own,** since the product can only make its own work yield |

A backlog from one peer alone was the first form of bulk work. The device now also takes a second week by its API, so that more threads want to run than it has cores. It then used 94% of them, on a busy machine.

## What the rows do not show

- The small fleet's share is far above the 25% of the fleet of 40,000, in which the flood reached a quarter of the meetings. Here it reaches nearly all. The run has about ten hours' honest news, so a daily ration is charged in full against less than half a day.
- The number of thieves grows during a pair's meetings, so the median is that of about five thieves, and the slowest 1% that of many.
- The two worlds hold the same facts, but 077a285c's index has five tables and format 16's has four, since each was written by its own program.
- Pairs share one disk.

## A cost that the new rows found

The rows of 200 keys are far dearer than we planned for: at 077a285c and at 200166c0, each device spends about 2 s of CPU for each batch of 200 revocations, with the checks' questions. The median was 9.8 round trips at 077a285c, on a very busy machine.
An earlier measurement had 4.6, but revoked only plain devices of quiet teams. These rows also revoke admins, and draw busy teams more often.
One profile of five seconds had `orphans::offer::choose`, `in_fair_order` and their hashing at the top. So we guess that the revocations below a revoked key become orphans, and that the offer is chosen anew from all of them after each change. That guess was not tested.
The rows keep this data, since it is what a stolen crate looks like, and have a round of their own.
