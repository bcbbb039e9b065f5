# Bug 763: after an `import`, the urgent QR code has the oldest revocations

Status: fixed

**Found by:** a tester of the operator's tools.

## How it showed

The root revoked nine tablets. A relay imported its bundle and ran `export --urgent`. The code left out the latest two, and said only that two had no room.

## Cause

A bundle had the latest first, the importer stores in that order, and an urgent export goes by arrival.

## Fix

The program writes the latest 32 the other way round.

## What is left

An importer that lacked more than 32 still takes the older ones for the latest. Turning all round was rejected: a full or damaged disk keeps only some, and those must be the most urgent. An independent check found the same after a meeting that brings several, which sends the latest first since it may be cut at any moment. That order stays. The code says which keys it revokes, and `--key` chooses.

## Test

`UrgentAfterImport` in `test_relaying.py`. Its case of 33, and `test_nine_in_one_meeting`, are expected to fail.

## What it cost

Nothing.

## How it ended

Arrival cannot show which is the latest, since a meeting brings the latest first. Three options were weighed.

| option | why not, or why |
| --- | --- |
| order all by date | A thief's dates in the future would hold its subtree's share for ever, and one share fills a QR code |
| order each signer's by date | A paper that was signed in advance has an old date, and would drop out as soon as another arrives |
| **take turns between that and arrival** | The latest by either measure is among the first two, and a false date displaces only its own signer's |

Dates are in seconds, and a script signs several in one. So a device dates a revocation one second after its own last one, if that is under a minute ahead of its clock. Past that minute dates tie again, and arrival decides. Both marked tests pass unchanged.

An independent check signed 65 in a row. Past the minute the dates began again, so a carrier's code held the 35th to 38th of them and not the last. The minute is now an hour (`test_eighty_that_a_script_signed_in_a_row`). The dates still begin again if another signer's revocation arrives in the middle of such a run.

## On the real program

A large import alone no longer does it: after 300 revocations the code has the latest. It lacked it if another signer's revocation reached the root ten before the end, since the root looked for its own last one only at the very end of its log.

**Fixed.** It looks among the latest 256, and the marked test in `test_interrupted_run.py` passes unchanged. Signing costs up to 256 more reads. An unbounded search would let a flood hold up the signing of a revocation. So the dates can still begin again if more than that arrive between two of a run; the code names its keys, and `--key` chooses.

That rest has the marked test `a_revocation_is_dated_after_the_last_however_many_others_came_between`. Keeping the last date in memory would not help a script that runs without a daemon, and was not built.

## No search through others' revocations

**Fixed.** A revocation of an admin or a device is stored with its signer's notice, and the index has each signer's notices apart. So the device reads its own last notice, whatever others have revoked since. The marked test passes unchanged.
A file with the last date was the other option. It would fail on a full disk and be one more file, where the index needs nothing new. Cost: a scan of the index entries of its own notices.

A signer that stores no notice, because it is cut off or its allowance is full, still has only the search of the latest 256. The code then names its keys and says how many it left out, as always.
