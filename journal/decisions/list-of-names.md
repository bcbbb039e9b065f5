# A list of short names in the announcement

**An announcement has no list of revoked keys' names.** One was built and measured. It speeds up the typical meeting beside a flood, and leaves the slowest 1% no faster. [The patch](list-of-names.patch) applies to bb997f42.

## The problem

Release 0.3.0 announces a sketch of its revocations, and a flood of junk revocations jams that sketch. [The filter](filter-of-the-tally.md) that then takes over covers only the newest 32 revocations. An older key waits for a second sketch, and arrives in the third flight. In the benchmark's row `late`, that happened to 90% of the meetings that carried such a key.

## The design

Beside a flood, the announcement lists a salted name of about 12 bits for each of up to 288 recent revocations outside the flooded subtrees. Each side pushes the revocations whose names the other's list lacks. A list cannot be jammed, and it works when both sides have news. It is packed as a fact that does not decode, so release 0.3.0 skips it.

## Measurements

An independent study of the row `late` took these figures, in three runs on a busy machine. They were not taken again for this entry. They are round trips until the last revocation is in force, on the standard link.

| | median | slowest 1% | the same in each run |
| --- | --- | --- | --- |
| bb997f42 | 2.86 | 4.62 | 5.07, 4.20, 4.84 |
| with the list | 2.00 | **5.47** | 2.50, 5.64, 6.49 |
| with a prototype that leaves floods out of the sketch | 1.96 | 2.73 | 2.56, 2.91, 2.50 |

## Why it was rejected

- **A key that the list misses waits for the search,** which comes later than the second sketch did. The list misses every key beyond its 288. About one key in a thousand also shares its name with another, which probably caused some of the slow meetings.
- **The target is for the slowest 1%,** and a meeting carries nine keys on average. So even a rare miss for each key decides the figure.
- **It adds 250 lines and a second way to compare revocations.** Leaving floods out of the sketch gains more, with the way that a calm day already uses.

A list cannot fail as a whole, so it looks like the method with the shorter tail. But a sketch that fails says so, and the next step follows at once. A list that misses a key says nothing.
