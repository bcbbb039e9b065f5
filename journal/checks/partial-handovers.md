# Handovers among new and partial devices, under every fault

**Problem.** No record of real processes had new and partial devices in a handover, beside floods, full disks, kills and peers of 0.1.0. An independent check added `--handover-gap` to the history checker, and the part `handovers` to `scripts/check-promises`.

**Six handovers completed in two runs, with no wrong answer and no loss. The second run failed,** by a false refusal ([bug 1850](../bugs/bug-1850-a-revoked-member-stops-denials.md)) and a mistake of the judge ([1851](../bugs/bug-1851-an-export-with-a-declined-revocation.md)). Neither needs a handover.

## The choice

[The leaver, the successor and the member are visitors](../../verification/checker/README.md#new-and-partial-devices), which the judge knew already. Handing over the fleet's lasting devices would have changed the kit and the ending of every run, and allowed only one handover on a machine.

The judge now knows a consent, and excuses a copy where a handover was asked for. A record with no such request is judged as strictly as before. It did not read handovers at all until now. Someone else has read this addition, and agrees.

## Every run

Both had the release build of `215e0d4c`, and two machines of five devices. The first was a trial of the new workload. It showed that the three stayed with peers that did not keep their team, so the second picks a kept team and leaves such peers. Neither was repeated.

| | 50 s | 240 s |
| --- | --- | --- |
| requests | 51,306 | 223,543 |
| floods; full disks; machines killed; stores upgraded | 4; 3; 6; 7 | 19; 20; 35; 13 |
| handovers begun, about; accepted; **completed** | 13; 6; **1** | 87; 9; **5** |
| completed with a partial leaver; successor; member; all three | 1; 0; 1; 0 | 2; 5; 2; 1 |
| completed with one of the three killed; meeting 0.1.0; during a flood; on a full disk | 1; 1; 0; 0 | 5; 5; 4; 1 |
| completed with all four at once | 0 | 1 |
| claims that nothing is left; of those, held against a whole peer | 1; 0 | 6; 4 |
| questions answered; refused | 4,742; 5,302 | 5,699; 35,006 |
| answers of partial devices | 1,493 | 2,207 |
| violations | 0 | **3**: two of bug 1850, one of 1851 |

A handover has completed once its successor holds the leaver's revocation, says no for her, and says yes for the member. Of the nine that were accepted and did not complete, seven were killed with their recorder, which resumes none. The workload gave the other two up.
The rest ended before an accept, and were not traced one by one. A machine lived for about 14 s, and `not_caught_up` was the usual refusal of a consent.

The judge holds an answer against the device's last whole peer, if it has had one. So a script, which is not kept, also held **all 3,700 answers of partial devices** against the device's facts together with every fact, other than a revocation, that it does not keep and that anybody had signed by then. None differed. With the first run's yeses and noes swapped, it caught 1,157 of 1,165.
A revocation that has not yet come is limit A or B, which excused 96 yeses in the whole fleet.

## What is still lacking

Six handovers are few, and only one met all four faults. None had a leaver, successor or member of 0.1.0, an admin as its member, or a late copy. The three are never wiped or damaged, though their peers are.

| where | lacks | why |
| --- | --- | --- |
| the lab's fleet | a full disk | **Measured:** the home's room is [21 MB, and 8 KB as holes](../decisions/larger-fleet.md#where-the-disk-went), and a hole takes no write on a full disk. By arithmetic, real room adds 5.6 GB to a machine of 267 devices, and 63 GB to the 7.3 of the run of 3,000. **Argued:** a few such devices would each need a file system, and so an unshared copy of the store. That is affordable, and was not built |
| the lab's fleet | a handover | **Argued:** its scenario is written ahead, and a handover is signed on the way. No cost was measured |
| the simulator | a peer of 0.1.0 | **Argued:** it links one build of the library, through its internals. A second would need its own disks, links and clocks. That was not tried |
| the simulator | the handover's own commands among partial devices | Its partial worlds hand in ready-made copies. No reason was measured |
