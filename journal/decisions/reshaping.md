# Reshaping the library

**Problem.** A review of release 0.2.0 found the layers sound, but with special cases and shared state: full meetings with release 0.1.0, old formats in three folders, four states for the second witness, a question that could write in three places, and imports against the layers. It estimated that about 1,100 lines could go.

**Result.** The library has become easier to follow, and not shorter. The estimate was wrong for every step but the first.

| step | lines of `src/`, with unit tests | the simulator's 500 seeds |
| --- | --- | --- |
| before | 76,475 | `9508701bd97c9330` |
| release 0.1.0 only swaps revocations | −64 | |
| old formats in `store/upgrade/` | +89 | |
| one enum for the wait for a second witness | +67 | |
| a question settles once | +64 | |
| the moves for the test of imports | +69, of which `trust/` lost 959 | the same, for these five together |
| the test of limits, and assertions | +8 | not compared |
| after | 76,708 | |

## Release 0.1.0

A full meeting now needs feature bits 0 and 3. The ordered digest of the revoked keys is gone, with two special rules for partial devices. Release 0.2.0 keeps full meetings, so no open bug ends: the five that name an old peer all name 0.2.0.

The plan was to send 0.1.0 down the path of [still older programs](older-peers.md). That failed in two ways:

- **The real program waited 30 s in every meeting.** Unlike its predecessors, it names further revoked keys after a refusal, and waits to be asked. A test with a hand-made peer had passed. The device now asks, as it asks any refused peer.
- **It was sent the same 224 revocations every time.** It cannot be asked which it lacks. So 64 are fixed, and the others are drawn anew in each meeting, shared down the tree. With the real program, 60 meetings carried the sampled ones of 600 each way. That draw costs 47 lines.

Each side takes only the revocations of keys that it knows, so the revocation of a key that the receiver has never seen enrolled stays behind. Neither side is the other's witness, so no answer rests on such a meeting.

The empty `RevokedIn` with which an exchange begins served only 0.1.0, and is still sent. [A patch](reshaping-no-empty-account.patch) removes it, and passed 500 seeds and all but one of the library's integration tests. With it an idle meeting of whole devices took 2,474 bytes, and that of a partial device 48 more, where a test allows 32. That test's bound was not raised for five lines.

## Old formats

| option | against |
| --- | --- |
| one module above the ledger, with hooks handed to the store | The conversion uses a dozen private parts of the store, which would all become public once the store is a crate |
| **one module in the store** | The readers of the old revocation files used the ledger's types, and now have two small ones of their own. The ledger keeps 110 lines that take those revocations over |

Opening calls the module at several points and not at one, since its steps lie before, between and behind the usual ones.

## The second witness

The four states are not alternatives. `suspects` is worked out for each question, and is no state. `doubted` lies in the manifest's frozen header and `repeats` in both seals, and each can go with any value of the others: a store that was filled from a snapshot and then damaged has both a provider and doubted keys. One enum of all would have to list the product, or change what is refused.

What did exclude each other were the flag `is_vouched_for` and the chain `provided_by`, under separate locks. They are now `SecondWord`, with three states and a table of transitions.

## A question

`Device::settled` does the writes and takes a snapshot, in the order of reads that it had before. Doing all writes first and all reads afterwards would need a retry whenever a write falls due in between, and gains nothing.
A refused question used to settle again for its second try, with the team words. Both tries now use one snapshot. A debug build asserts that neither begins a commit.

## Earlier keys: no index

`later_keys` reads what every sponsor has said. Measured once, in a debug build with optimisation on a busy machine, with 2,500 teams of 16 in memory:

| teams in which a device has signed such a word | reads of the log and steps through the index | time |
| --- | --- | --- |
| one in 50 | 26,000 | 0.14 s |
| all | 335,000 | 2.0 to 2.6 s |

Both lists were complete. The search runs when a person previews or makes a revocation, and no meeting or answer waits for it.

An index by `(old key, signer's chain)` was designed, and not built:

- `replaced_keys` has no key to start from, and a thief can name any number of made-up keys. So it needs the fair walk over the signers anyway, and that walk is nearly all of the code.
- Entries cannot be verified while a commit is indexed, so a lookup needs its own turns down the tree.
- An old store needs the entries at each start until a flush, in bounded memory, beside a thief's full allowance of words. That adds a state in which the index is incomplete.

So it would add about 100 lines (estimate), where the review expected to save 300. What it would gain: a lookup of a few reads, and one stolen tablet's flood of words would no longer make the list incomplete for every key. Build it if moves become common.

## The layers

`tests/library/layers.rs` reads the paths in each source file. It does not see a call of a method that a later module has added to an earlier one's type, as `history` does to `Trust`. Only separate crates would stop those.

## Limits and invariants

The constants stay beside the code that explains them, in `fact/limits.rs`, `meeting/limits.rs`, `caps.rs` and the settings. `tests/library/limits.rs` is the one table that ties them to the manual: 40 rows of `caps.md` and `protocol.md`, and every field of `Caps`. It found no drift. The rows whose values are private constants elsewhere are not covered.

Assertions on the manifest and on the order of a table's entries were rejected: a hostile snapshot can break both under good checksums, and bad input must give an error.

## The states of a meeting

`Meeting` had a `Stage` of six variants, and beside it four fields that were states too: `listening`, `unreadable`, `suspended` and `is_wary`. Only the order of the calls kept a meeting from being, for example, both wary and exchanging, or both unreadable and suspended. It now holds one `State` of five variants, and `Common`.

| | before | after |
| --- | --- | --- |
| fields of `Meeting` | 28 | 3: its id, its state, and `Common` |
| fields that every state has | 28 | 16 in `Common`, of which one holds five about the two announcements |
| lines of `meeting/mod.rs` | 825 | 296 |
| files that hold the state machine | 2 | 14, and the longest new one has 180 lines |
| lines of `meeting/`, with unit tests | 21,655 | 22,180 |

This step was made after those in the first table, whose totals do not include it. The 525 further lines are the new files' heads and imports, the types of the states, and the methods that say which state has what.

| field | where it went |
| --- | --- |
| `has_announced`, `unreadable` | variants of `Opening`. The side that cannot read has a flag of its own for its announcement |
| `is_wary` | a variant of `Opening`, a cause of `AwaitingChain`, and a flag of `Refusing`, since a refused stranger may still ask for this side's chain. An exchange cannot be wary |
| `suspended` | another cause of `AwaitingChain`, so a meeting cannot be both wary and suspended |
| `listening` | a role of `RevocationsOnly`, beside `Refusing` and `HandingOver` |
| `peer_checked_at` | `Exchanging` |

**`Closed` is not empty.** A meeting that ended while it was suspended or listening used to keep that data, and its memory was counted until the meeting was dropped. Freeing it at once would be simpler, but would change what the memory budget sees. So `Closed` keeps it, which costs about 40 lines.

**Transitions are not `self -> State`, as they are in rustls.** A step that fails must still find its exchange, to commit what has crossed and to report it. So the states work on `&mut Common`, and the transitions that can fail halfway are methods of `Meeting`. The compiler therefore checks which data a state has, but not which state may follow which.

Two `Option`s stay in `Common` although they tell of the past: `strangers_bytes` and `peers_chains`. Both outlive the state that sets them.

**Evidence.** The simulator's 500 seeds had the fingerprint `6b714cc4185e3a77` before and after. Two log lines, "sending" and "a meeting failed", now name the modules `meeting::sending` and `meeting::steps` as their source.
