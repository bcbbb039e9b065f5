# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what failed.

| entry | the decision |
| --- | --- |
| [trust-rules](trust-rules.md) | why these rules, and how we know that the code follows them |
| [verdicts](verdicts.md) | worked out on demand, not kept in memory |
| [signatures](signatures.md) | one rule for single and batch checks |
| [formats](formats.md) | frozen facts and tickets with room to grow, and how the members' secret reaches a new device |
| [storage](storage.md) | one log, and an index that can add up any subtree |
| [packing](packing.md) | half the disk: records that refer to earlier ones, what a flipped bit then costs, and the miss on the processor |
| [depot](depot.md) | why a busy device's meetings collapsed, and guessing what has changed since the question |
| [keeping](keeping.md) | a second copy of the revocations, compaction, converting old stores, and catching up from a bundle |
| [accepted-facts](accepted-facts.md) | only accepted facts travel, and a revocation is filed beside its key's enrollment |
| [revocations](revocations.md) | a revocation carries its own proof, and so needs no room |
| [caps](caps.md), [small-caps](small-caps.md) | no full list changes an answer, and all work is paid for; what an attack found, and the simulator with small caps |
| [announcements](announcements.md) | a revocation crosses before the handshake, and ahead of any flood; IX against XX; links of 1,200 baud |
| [datagrams](datagrams.md) | a revocation in 106 bytes with no connection, and what a relay sends beside a thief |
| [bluetooth](bluetooth.md) | a beacon of 13 bytes, one schedule and one loop for every link, and what a real BlueZ broke |
| [sketches](sketches.md) | guessing that the peer lacks the latest facts, and streaming the sketch |
| [one-reconciler](one-reconciler.md) | one way to find the difference, and one fair scheduler |
| [scheduler](scheduler.md) | searching a backlog only as fast as it moves, following a flood down, and what each special rule gains |
| [allowances](allowances.md) | a bounded share of the disk for each subtree |
| [agreement](agreement.md) | a yes needs agreement on what it rests on, with a witness |
| [honest-teams](honest-teams.md) | who needs confirming, consents, and refusals that give their true reason |
| [reconciliation](reconciliation.md) | a cached sketch to find the difference, and a digest as the proof; partly superseded |
| [revocation-first](revocation-first.md), [floods](floods.md) | the first design, superseded: the handshake and a revocation in under two round trips; recognising a flood |
| [wire](wire.md) | packed facts, the width of cells, and the miss on fast links |
| [budget](budget.md) | memory, CPU and disk on a phone's budget |
| [processor](processor.md) | where the processor's time went in the second design, and why idle memory stayed high |
| [packages](packages.md) | type hints for the wheel, a user's service, and compiling for Android without its SDK |
| [dependencies](dependencies.md) | summing the digest ourselves, what a phone links, and the checks that keep it so |
| [fleet](fleet.md) | running a whole fleet with no master |
| [faults](faults.md), [real-faults](real-faults.md), [attacks](attacks.md) | every bug that the simulator, real power losses and a thief found |
| [small-caps](small-caps.md) | making the simulator overflow every list and count its work, and the 15 bugs that it then found |
| [checking-agreement](checking-agreement.md) | judging from requests and replies alone whether a yes was agreed, and the bugs planted to test that |
| [blind-spots](blind-spots.md) | ten ways to break the first meeting, why every check missed them, and the rules for the next tests |
| [flood-search](flood-search.md) | searching for the worst flood instead of replaying ours, and what that found in the first meeting and the second |
| [replaced-tests](replaced-tests.md) | which fault tests were replaced, why, and what the independent check said |
| [admin-tools](admin-tools.md), [peers-and-console](peers-and-console.md) | joining, rescue, bundles; finding peers, guarding the console |
| [fleet-tools](fleet-tools.md), [handover](handover.md) | labels without an index, and batches that can be run again; what makes a device sign again by itself |
| [console-for-the-bad-day](console-for-the-bad-day.md) | letting a phone in; whom a revocation has reached; why the console runs commands |
| [three-days](three-days.md) | where three new users stumbled, and what was changed |

## The baseline

The first whole version is commit **`ecab15c`**. It sends facts as they are stored. All speed work is reported against it.
On `scenarios/meetings.jsonl`, with 3 million facts in each store, as the median of three shortened runs on an idle machine:

| | baseline |
| --- | --- |
| meetings complete | 429 of 430 |
| time to revocation, median and slowest 1% | 2.35 and 2.66 round trips |
| time to sync, median and slowest 1% | 2.78 and 3.17 times the floor |
| bytes on the link for each fact | 408 |
| a meeting with nothing to exchange | 1,263 bytes, 3.27 round trips |

[`results/scenarios.md`](../results/scenarios.md) has later runs of it, beside the final version's.
