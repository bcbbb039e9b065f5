# A lost crate, an auditor and a file for the team

## The problem

In a simulated month with 61 devices, revocation worked every time. But the standby admin could not revoke a stolen tablet, a lost crate took one command for each key, an auditor could not be answered, and a file could not be closed to a revoked member. None of what follows adds a kind of fact, a message or a verdict.

## Whoever is at hand can revoke

The guide's invitation names the standby admin as guardian, the console offers her, and `enroll-all` warns of requests whose guardians cannot act without the sponsor.

**No guardian is a default, and the console ticks none.** A revoked guardian can still revoke what it guarded. So a standby's thief can end one team's keys, which an operator must choose, and a root's thief could end the fleet's. The cost: the guide's urgent bundle grows from 226 to 291 bytes, which no longer fits one LoRa packet. The datagram stays at 106.

## `revoke-all`

The guards are in `Device::plan_revocations` and `Device::revoke_all`. A batch takes no root, no admin, not the device's own key, and no key that needs cosigners. `revoke_all` checks every key before the first signature, and passes over those that are revoked, so it needs no record of its progress.

- It takes the flat list that a person was shown, with the earlier keys in it. Searching for those again at signing could have revoked a key that nobody saw.
- One `revoke` for each key would search the sponsors' words on moves twice for each, and commit for each. A batch searches once for the plan and once afterwards, and commits 64 keys at a time. The loop was not timed again: the design measured 2.7 s for 200 keys in a small store.
- The revocations of one commit share a date. A second apart, 500 would be dated eight minutes ahead.
- Only the column `key` is read, since a thief can copy a label. The reader is that of `enroll-all`, now in `batch/reader.rs`.
- Every key is named before the question, since a spreadsheet also saves the rows that a filter hides.

A wrong guess: the plan first had no `gap`. The test that holds every reading of a partial, new or compacted device against a whole one's caught that: a compacted device called a cut-off key unknown, and did not say that it may lack facts.

**Not built:** a rescue in a batch, since each device must be seen anyway.

## For an auditor

`roster history` compares each roster with one of the next lower version that is held, the signer's own first. Comparing only with live rosters would have shown nothing of what a revoked admin did, which is what an auditor asks. A page is bounded against a stolen admin: 1,000 versions, 65,536 changes, and 16 live and 16 cut-off rosters of a version. The last two are counted apart, so that her cut-off lists hide no live one. Her higher versions still come first, and can fill the ten that the console shows.

**Not built:** `--on DATE`, since a roster can be backdated, and heartbeats, which would add an eighth to all facts.

The daemon logs a decision only if an enrolled key has signed the request. Counting only malformed requests is not enough, since anyone can make a key and sign well. `GET /v1/access` is not logged: its key is not proved to the daemon, and `authorized-keys` has its own log.

## `recipients`

`Device::allowed_members` asks the usual verdict for each listed key, all on one view. One refusal refuses all, since a short list would shut a member out in silence. Debian's age 1.1.1 does the encryption.

**Not built:** signed end dates, which the previous release would ignore for good, and trust in another network. The field guide has recipes for both.

## Times

Seconds, from one run of the `dev` profile, on a shared machine with a load of about 65 on 32 cores. The small store has 500 devices. The large one has 40,000 devices and a million facts, and its team 5,202 versions. Each batch has 500 keys.

| | small: no daemon | daemon | API | large: no daemon | daemon | API |
| --- | --- | --- | --- | --- | --- | --- |
| `revoke-all --dry-run` | 0.09 | 0.02 | 0.03 | 2.1 | 0.07 | 0.04 |
| the same, with 16 digits | 0.16 | 0.11 | | 2.1 | 0.16 | |
| `revoke-all` | 0.69 | 0.73 | 0.65 | 2.1 | 0.93 | 0.63 |
| `--for-later`, one paper after another | 1.9 | 2.0 | 0.26 | 2.1 | 1.7 | 0.23 |
| `--for-later`, 32 at once | 0.50 | 0.39 | 0.15 | 2.1 | 0.47 | 0.22 |
| `reach` | 0.08 | 0.01 | 0.002 | 2.1 | 0.05 | 0.12 |
| `roster history` | 0.06 | 0.01 | 0.001 | 2.1 | 0.20 | 0.02 for 1,000 versions |
| `recipients` | stale | 0.005 | 0.001 | stale | 0.007 | 0.002 |

Through the Python bindings, on the small store, the plan took 0.04, the papers 0.17 and the revocations 0.48. The history and the members took 0.001 or less.

The worst gap between the program and the API was the sync of each paper, so 32 threads now write them. With no daemon, every command took 2.1 s on the large store, `status` too, with under 0.1 s of processor time for that one. That store had just been copied, and the cause was not looked for.
