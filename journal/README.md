# Journal

Why meetsync is built as it is. Each entry is one key decision: what the problem was and how we knew, the options with their numbers, why one was chosen, and what we guessed wrong.

An entry is written at the time of its decision, so its figures and file names are those of the commit that it names. [The architecture](../docs/architecture.md) describes the system as it is now, and [the results](../bench/results/README.md) have the current figures. [Earlier results](results/README.md) are kept here.
[The glossary](../docs/glossary.md) explains the terms, and [the older words](older-words.md) that early entries use.

## Start here

These five tell the main story, in order.

1. [trust-rules](decisions/trust-rules.md): why a revoked key's own revocations must still count.
2. [blind-spots](decisions/blind-spots.md): how a design that had passed every test was broken in ten ways, and our rules for tests since.
3. [accepted-facts](decisions/accepted-facts.md): why we stopped trying to recognise junk.
4. [revocations](decisions/revocations.md): six rules for six attacks, and the one change that needed none of them.
5. [announcements](decisions/announcements.md): how a revocation came to cross in less than one round trip.

## The three designs

The facts, the store and the trust rules have changed little. The meeting was designed three times, and the entries refer to these by number.

| | its idea | what became of it |
| --- | --- | --- |
| the baseline, `ecab15c` | The first whole version. It sent facts as they are stored | 408 bytes on the link for each fact, and 2.66 round trips to a revocation in the slowest 1%. Early work on speed is [reported against it](results/first-design.md) |
| **first**, `7e9863d` | Sync every valid fact. Recognise a thief's flood, and step round it | Fast (1.79 round trips), but [a thief could beat the recognition](decisions/blind-spots.md), and get a wrong yes |
| **second**, `eb24927` | Recognise nothing. Give each subtree a fair share, send nothing below a revoked key, and say yes only after agreement | [Slower](results/second-design.md), and two thieves could still [keep a revocation out](decisions/revocations.md), since it depended on other facts |
| **third**, the present one | The same, but a revocation carries its own proof and goes before the handshake, and no full list changes an answer | [0.95 round trips](results/README.md). Some floods [still miss the targets of speed](decisions/flood-search.md#what-is-still-broken) |

## What we would tell the next team

- **At the second special case, look for a design that needs neither.** Flood detection and [the rules for who pays](decisions/allowances.md#what-the-second-design-tried) each grew by one rule for each attack, and both were broken anyway.
- **A list that is silently cut short is a wrong answer.** A thief can [overflow any list](decisions/caps.md), so make the caps [tiny in the simulator](decisions/small-caps.md).
- **A judge must not take the product's word, or its constants.** Ours did, and [shared its blind spots](decisions/blind-spots.md#why-nothing-failed).
- **Search for the attack, and do not only replay your own.** [The search](decisions/flood-search.md) found late revocations in every design.
- **Have someone else check each changed test.** [About half](checks/replaced-tests.md) of ours let something through.
- **Trace before tuning.** We blamed [the index](decisions/depot.md) for a collapse that came from the protocol, and [the meeting](decisions/budget.md#the-floods-peak) for memory that the allocator held.

## Every entry

| folder | what it holds |
| --- | --- |
| [decisions](decisions/README.md) | one entry for each key decision of the design |
| [rejected](rejected/README.md) | designs that were modelled or built, and then dropped |
| [checks](checks/README.md) | checks of the system, its fixes and its tests |
| [bugs](bugs/README.md) | one file for each bug: how it showed, its cause, its fix and its test |
| [results](results/README.md) | the measurements of earlier commits |

[The changes up to release 0.1.0](changes-up-to-0.1.0.md) are kept here too.
