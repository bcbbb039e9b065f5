# A parity for the second copy

**Rejected.** It turns a history that loses nothing today into a loss: two damaged places, a run, and a wipe. It also adds a file and five rules, for a cost that a device with `keep` does not have.
It was built, and its five tests and 800 seeds of the simulator passed: [parity.patch](parity.patch).

## The problem

Every start and every hour read the whole second copy of the revocations: 21 bytes a fact, so 204 of the 221 MiB that a cold start took with 10 million facts ([bug 1470](../bugs/bug-1470-a-start-grows-with-the-store.md)).
A sample had been tried, and lost a revocation to a flipped bit, a restart and a wipe ([bug 1210](../bugs/bug-1210-a-start-checks-a-sample.md)).

No check can find damage in bytes that it does not read. So the damage that it misses has to be harmless.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| read it whole once a day, by a note on disk | A flipped bit, a restart and a wipe on one day lose a revocation, which is bug 1210 |
| read the revocations of admins and devices, and sample the others | The same bug for subkeys, which are nearly all of the file |
| a third copy | It adds 7% to the store, and a lab with thousands of devices would have to share that too |
| correct single bits by each entry's checksum | A lost sector stays lost |
| parity batches inside the file | Each extension leaves the old parity behind as garbage |
| **one file with the XOR of all rows of 512 KiB, and a probe in each row** | built |

## The design

Damage that is shorter than a row touches each column once, so the parity restores it. Longer damage covers a probe, since those lie a row less 1,399 bytes apart. The margin is for the entries that reach beyond the damage.
So one damaged stretch of any length is either found by the next start, as before, or costs nothing even if no run comes before the wipe.

Nothing has to locate the damage. A restore parses each chunk twice: as it is, and XORed with what the parity does not add up by. Entries have their own checksums, and their signatures are verified, so a wrong parity can add nothing.

The parity is made from the bytes that a check has just found intact, and is extended once the copy has grown by 1 MiB. What lies behind it is read at each start. If it is missing, damaged or of another file, the whole copy is read, as before.
A copy of up to 4 MiB has none. Each pass of the scrub ends by reading the whole copy, and so does an audit.

## What would be weaker

Two damaged places that share columns are beyond the parity: one pair of flipped bits in about 1,100, and one pair of bad sectors in 128. If both arise within one pass of the scrub, and the store is then wiped, those entries are lost. A run in between mends them today.
The same holds for unseen damage if the parity is lost together with the store. Each takes three faults. A second parity of another width would make the first about a hundred times rarer, and was not built.

## What it would gain

By arithmetic, a start with 10 million facts would read 0.5 MiB of parity, 1.6 MiB of probes and at most 1 MiB behind the parity, in place of 204 MiB. That was not measured at that size.
The reads would still grow with the copy, by one page for each row.
