# Journal

Why meetsync is built as it is. Each entry is one key decision: what the problem was and how we knew, the options with their numbers, why one was chosen, and what we guessed wrong.

An entry is written at the time of its decision, so its figures and file names are those of the commit that it names. [The architecture](../docs/architecture.md) describes the system as it is now, and [the results](../results/README.md) have the current figures.
[The glossary](../docs/glossary.md) explains the terms, and [the older words](../docs/glossary.md#older-words) that early entries use.

## Start here

These five tell the main story, in order.

1. [trust-rules](trust-rules.md): why a revoked key's own revocations must still count.
2. [blind-spots](blind-spots.md): how a design that had passed every test was broken in ten ways, and our rules for tests since.
3. [accepted-facts](accepted-facts.md): why we stopped trying to recognise junk.
4. [revocations](revocations.md): six rules for six attacks, and the one change that needed none of them.
5. [announcements](announcements.md): how a revocation came to cross in less than one round trip.

## The three designs

The facts, the store and the trust rules have changed little. The meeting was designed three times, and the entries refer to these by number.

| | its idea | what became of it |
| --- | --- | --- |
| the baseline, `ecab15c` | The first whole version. It sent facts as they are stored | 408 bytes on the link for each fact, and 2.66 round trips to a revocation in the slowest 1%. Early work on speed is [reported against it](../results/first-design.md) |
| **first**, `7e9863d` | Sync every valid fact. Recognise a thief's flood, and step round it | Fast (1.79 round trips), but [a thief could beat the recognition](blind-spots.md), and get a wrong yes |
| **second**, `eb24927` | Recognise nothing. Give each subtree a fair share, send nothing below a revoked key, and say yes only after agreement | [Slower](../results/second-design.md), and two thieves could still [keep a revocation out](revocations.md), since it depended on other facts |
| **third**, the present one | The same, but a revocation carries its own proof and goes before the handshake, and no full list changes an answer | [0.95 round trips](../results/README.md). Some floods [still miss the targets of speed](flood-search.md#what-is-still-broken) |

## What we would tell the next team

- **At the second special case, look for a design that needs neither.** Flood detection and [the rules for who pays](allowances.md#what-the-second-design-tried) each grew by one rule for each attack, and both were broken anyway.
- **A list that is silently cut short is a wrong answer.** A thief can [overflow any list](caps.md), so make the caps [tiny in the simulator](small-caps.md).
- **A judge must not take the product's word, or its constants.** Ours did, and [shared its blind spots](blind-spots.md#why-nothing-failed).
- **Search for the attack, and do not only replay your own.** [The search](flood-search.md) found late revocations in every design.
- **Have someone else check each changed test.** [About half](replaced-tests.md) of ours let something through.
- **Trace before tuning.** We blamed [the index](depot.md) for a collapse that came from the protocol, and [the meeting](budget.md#the-floods-peak) for memory that the allocator held.

## Every entry

**Trust and facts**

| entry | the decision |
| --- | --- |
| [trust-rules](trust-rules.md) | Revocations are final, so the right to revoke is narrow |
| [verdicts](verdicts.md) | Verdicts are worked out on demand, and not kept in memory |
| [revocations](revocations.md) | A revocation carries its own proof |
| [signatures](signatures.md) | One rule for checking a signature, alone or in a batch |
| [formats](formats.md) | Facts, tickets and the wire are frozen, with room to grow |
| [agreement](agreement.md) | A yes needs a recent comparison with a trusted peer |
| [honest-teams](honest-teams.md) | Only a device that has lost its past must doubt its first peer |

**The meeting**

| entry | the decision |
| --- | --- |
| [announcements](announcements.md) | The latest revocations cross before the handshake |
| [accepted-facts](accepted-facts.md) | Nothing below a revoked key travels, and a revocation is filed above the thief's junk |
| [reconciliation](reconciliation.md) | A cached sketch finds the difference, and a digest proves that none is left (*partly superseded*) |
| [one-reconciler](one-reconciler.md) | One step finds any difference, and one fair queue says what goes next |
| [scheduler](scheduler.md) | A backlog is searched only as fast as it moves. What each rule of the queue gains |
| [sketches](sketches.md) | Guess that the peer lacks the latest facts, and let the sketch correct the guess |
| [depot](depot.md) | A busy device allows for what has changed since it asked |
| [wire](wire.md) | Facts are packed against what the receiver holds (*partly superseded*) |
| [allowances](allowances.md) | Each subtree has a bounded share of the disk |
| [caps](caps.md) | A full list never changes an answer, and a peer pays in bytes for the work that it causes |
| [datagrams](datagrams.md) | A revocation fits 106 bytes, with no connection |
| [bluetooth](bluetooth.md) | A beacon of 13 bytes, and one schedule and one loop for every kind of link |
| [revocation-first](revocation-first.md), [floods](floods.md) | The first design's handshake, and its recognition of floods (*superseded*) |

**The store, and what a device costs**

| entry | the decision |
| --- | --- |
| [storage](storage.md) | One log, and an index that can add up any range (*partly superseded*) |
| [packing](packing.md) | Records refer to earlier ones, which halves the disk |
| [keeping](keeping.md) | A second copy of the revocations; converting and compacting a store |
| [budget](budget.md) | All meetings share one budget of memory and CPU. The comparison with negentropy |
| [processor](processor.md) | Where the CPU time went, and why idle memory stayed high |
| [public-api](public-api.md) | The store is private, and what only an administrator needs is a crate of its own |
| [dependencies](dependencies.md) | We sum the digest ourselves. What a phone links |

**Tools for people**

| entry | the decision |
| --- | --- |
| [admin-tools](admin-tools.md) | Previewing a revocation; joining in two steps; rescue; bundles |
| [handover](handover.md) | An admin can leave without anyone needing a new key |
| [signed-requests](signed-requests.md) | Requests that cannot be replayed, with no clock; keys at rest |
| [fleet-tools](fleet-tools.md) | A label never picks a key, and a batch can be run again |
| [peers-and-console](peers-and-console.md) | When to dial a peer; how the console keeps its secret |
| [console-for-the-bad-day](console-for-the-bad-day.md) | Letting a phone in; showing whom a revocation has reached |
| [three-days](three-days.md) | Where three new users stumbled, and what was changed |
| [cold-read](cold-read.md) | Where a new developer stumbled, and what was changed |
| [packages](packages.md) | How the wheel, the Debian package and the Android code are built and checked |

**How it is tested**

| entry | the decision |
| --- | --- |
| [proof](proof.md) | The laws are proved of a model, and that same model answers the library's test cases |
| [faults](faults.md) | A deterministic simulator, and the bugs that it found |
| [test-kit](test-kit.md) | The tests share one model, signer, radio and disk, and which copies stay |
| [small-caps](small-caps.md) | The simulator overflows every list, and counts work |
| [flood-search](flood-search.md) | A search for the most harmful flood |
| [real-faults](real-faults.md) | An independent checker of real machines that lose power |
| [checking-agreement](checking-agreement.md) | Judging from requests and replies alone whether a yes was allowed |
| [attacks](attacks.md) | What got in when each design was attacked, and what held |
| [blind-spots](blind-spots.md) | Why every check missed ten breaks, and the rules for tests since |
| [replaced-tests](replaced-tests.md) | Which fault tests were replaced, why, and what the independent check said |
| [fleet](fleet.md) | Running thousands of devices on many machines, with no master |
| [harder-fleet](harder-fleet.md) | Floods that travel, and where the slowest 1% of revocations spend their time |
| [one-runner](one-runner.md) | A run on one machine is a run on many with one host |
