# One test kit

**Decision.** The tests, the simulator and the lab share `crates/meetsync-testkit`. A second copy of anything in it stays only if being independent is its purpose, or if it cannot use the kit.

## The problem

Each set of tests had grown its own tools. A change to a trust rule or to the `Disk` trait had to be made in each, and the copies differed in ways that nobody had chosen.
The simulator's model of the rules, which judges every seed, was the one that had never been run against the Python model's cases.

| | at `af4eb1e` | now |
| --- | --- | --- |
| models of the trust rules in Rust | 3: the library's tests, the simulator, the lab | 1, and the lab's index, which a test holds against it |
| signers of facts | 8: the library's tests, the simulator, the flood search, three in the program's tests, the bindings' tests, the lab | 1, and the lab's, which signs in batches |
| virtual radios | 3: the tests of meetings, the flood search, the lab | 1 |
| loops that run a whole meeting in no time, outside the lab | 3 | 1 |
| disks that fail or count | 5: four in the tests and the flood search, one in the simulator | 1 |
| manual clocks | 3 | 1, and one in a unit test |
| runners of the program, outside the lab | 1 | 1 |

## Lines

These are the Rust lines that this change added and removed. The lab's are counted with its own change.

| | before | change |
| --- | --- | --- |
| the library's integration tests | 18,375 | −1,094 |
| the simulator | 11,672 | −951 |
| the program's tests | 3,872 | −39 |
| the bindings' tests | 91 | −11 |
| the kit | 0 | +1,762 |
| all | | **−333** |

**The wrong guess** was that this would save thousands of lines. The copies were of ideas and not of text: each was 50 to 300 lines and did something that the others did not, so the one that replaces them is their union.
The five disks had 970 lines, and the one has 639. Most of the simulator is checks, and most of the tests are cases. We looked for public functions that nothing calls, and found none.

## Which copies stay

| copy | why |
| --- | --- |
| the audit, the Python client, the history checker, the models in Python and Coq | Being independent is their purpose |
| the simulator's reader of the log, and the old peer in `tests/library/frozen` | The same, for the store's format and for the wire |
| the kit's `catalog` | The model starts from scratch for each set of facts, which millions of facts cannot afford |
| `trust/script.rs` | It signs the Python model's cases, whose revocations may have any consents and cosigners. `Member` picks a form that fits |
| the expected index in `store/sums.rs` | It models addresses and costs, and no verdict |
| `meeting/fixture.rs`, and the clock of the schedule's unit tests | A unit test is compiled into a second copy of the library, whose types are not the kit's |
| the simulator's link | It has no timing. It cuts, stalls and rewrites bytes, and checks the promises after each step |
| the two loops that drive the radio | The tests treat silence on both sides as a failure, and their devices take no time. The flood search charges for work and waits for timers. One loop would have moved the figures that the tests pin |
| three ready-made networks, and three sources of seeded randomness | They are data. Other keys or other draws would be other seeds, and the saved floods and fuzz inputs rest on these |

## How we know that nothing changed

- **The simulator.** 3,000 seeds have the same fingerprint of every event and every byte, before and after. Three events were renamed afterwards, which changes the fingerprint.
- **The flood search.** The 26 saved floods print the same figures. One line differs from `af4eb1e`, and already did in the commit before the search moved.
- **The fuzzers.** All 1,411 first inputs are the same, byte for byte.
- **The radio.** The old loop and the new gave the same reports, bytes and times in 48 meetings, of which some were cut and half were on a link 100 times slower.
- **Planted bugs.** 44 of the 45 were caught, 43 of them within 500 seeds. The one in which an unconfirmed device vouches passed 12,500 seeds: since `6fe9068` a second test of the same
  condition had made it harmless. It now breaks both, and fails in 218 of 500 seeds. `scripts/plant-bugs --check` cannot see that a planted bug has stopped being one.
- No limit, workload or seed in a test changed.

The library's tests now get the simulator's disk, which is harsher in two ways. A write that does not fit leaves the part that does, and a crash can fall between removing a file and creating it again. They all pass on it.
One failed at first, because the kit's disk reported a terabyte of room where the test expects no limit. We changed the disk and not the test.

## Names

| before | now |
| --- | --- |
| `Notary`, `Stage`, `Cast`, `Scribe` | `Registry`, `Environment`, `Genesis`, `Generator` |
| `Injury`, doomed, troubles, blind | `Corruption`, may be lost, fault count, unreadable |
| `Fate`, `Bill`, `Parcel`, dice, `demand!` | `LinkFaults`, `WorkBudget`, `SentMessage`, `rng`, `ensure!` |
| `LyingDisk`, `CrashingDisk`, `FailingDisk`, `SpyDisk`, `MeteredDisk` | `FaultyDisk` |
| `Reference`, `Scene`, twins | `Model`, `Fixture`, colliding ids |

In the simulator, `Item`, `Options`, `Question`, `Shape`, `Signed` and `Terms` each named two types, and `Lab`, `Record` and `Orphan` meant something else elsewhere. The second of each is renamed.
