# The simulator's fresh seeds before release 0.4.0

No traced seed below showed a loss or a wrong answer. Eight are not fully traced, and in one of those a wrong answer is not ruled out. **One batch never ended, because the product hung in a meeting** (bug [13412](../bugs/bug-13412-a-leader-spins-on-a-full-queue.md)). One seed shows a new cost of the product. The rest are mistakes of the simulator, or open bugs that were known. A model traced them, and nobody has checked those traces. Each run also counts many seeds in which a limit or a known open bug breaks a promise, and those are not failures.

The seeds ran in batches, with both judges. The batches took turns: no option, `--partial`, `--bulletins` and `--at-home`. `--behind`, `--resuming` and `--wide-damage` were not run. The release was frozen, so neither the product nor a judge was changed, and these seeds still fail. A seed ends at its first complaint, so what would have followed is not judged.

| run | commit | seeds | failed |
| --- | --- | --- | --- |
| 1 | `c467e5f7` | 27,500, between 132000000 and 132027499 | 11 |
| 2 | `551d4e9c` | 47,500, between 133000000 and 133049999 | 27 |

Run 1 was stopped when the product changed. Run 2 leaves out the 2,500 seeds from 133015000 with `--bulletins`: a batch prints only at its end, so the hang hides any other failure among them.

To replay one, build its run's commit and run `meetsync-sim --seed N` with its option.

| run | seed | option | complaint | cause | how that is known |
| --- | --- | --- | --- | --- | --- |
| earlier | 131023187 | `--at-home` | `Room`: lacks no declined fact | The judge misses an overflow of a list of 2 ([13407](../bugs/bug-13407-a-judge-misses-an-overflow-in-the-review.md)) | traced by prints, and in one step from the code |
| 1 | 132001733 | none | `Room`: waits, and its disk has cost it nothing | The judge misses a gap with `named_rosters` at 1 ([13405](../bugs/bug-13405-a-judge-misses-a-gap-from-too-few-names.md)) | traced by prints |
| 1 | 132003417 | `--partial` | `DevicesConverge`: `not_agreed` at rest | The fleet stops a round early ([13403](../bugs/bug-13403-the-partial-fleet-stops-a-round-early.md)) | traced by prints, and passes with one more round |
| 1 | 132003916 | `--partial` | `DevicesConverge`: `revocation_declined` at rest | An import failed on a damaged store with a failing disk. Only the key's name stayed, and no peer had the revocation. This is the open bug [1341](../bugs/bug-1341-a-name-that-nobody-can-fill.md), which this fleet's judge does not count | read from the trace and from prints of the last state |
| 1 | 132005800 | `--bulletins` | `Work`: 59,853 reads | **The product:** many reads after a flood and a restart ([13408](../bugs/bug-13408-a-first-meeting-reads-much-after-a-flood.md)) | traced by a sample of the reads |
| 1 | 132008376 | `--at-home` | `Agreement`: signed on heads | The judge misses an agreement of the liar's own device ([13401](../bugs/bug-13401-a-judge-misses-a-liars-own-agreement.md)) | traced by prints |
| 1 | 132008758 | `--at-home` | `CutOffTaken`: took a revocation as quiet | The judge forgets a dropped enrollment ([13404](../bugs/bug-13404-a-judge-forgets-a-dropped-enrollment.md)) | traced by prints |
| 1 | 132012074 | none | `RefusalsAreHonest`: `facts_missed` | The judges miss a second meeting ([13402](../bugs/bug-13402-the-judges-miss-a-wait-from-a-second-meeting.md)) | traced by prints |
| 1 | 132017899 | `--at-home` | `DevicesConverge`: `fact_awaited` at rest | The simulated operator misses a wait ([13406](../bugs/bug-13406-the-simulated-operator-misses-a-lasting-wait.md)) | traced by prints |
| 1 | 132020606 | none | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 1 | 132024265 | `--partial` | `DevicesConverge`: `not_agreed` at rest | The fleet stops a round early ([13403](../bugs/bug-13403-the-partial-fleet-stops-a-round-early.md)) | traced by prints, and passes with one more round |
| 1 | 132026282 | `--bulletins` | `RevocationDeclined`: still trusts a key | The device refused that key. The judge misses a flood from a meeting ([13409](../bugs/bug-13409-a-judge-misses-a-flood-from-a-meeting.md)) | traced by prints |
| 2 | 133000650 | none | `Durable`: does not hold a roster | The judge demands it too early, and maintenance brings it back ([13410](../bugs/bug-13410-a-judge-demands-a-roster-back-too-early.md)) | traced by prints |
| 2 | 133004021 | `--partial` | `DevicesConverge`: `not_agreed` at rest | The fleet stops a round early ([13403](../bugs/bug-13403-the-partial-fleet-stops-a-round-early.md)) | the same refusal, and passes with one more round |
| 2 | 133004400 | `--partial` | `DevicesConverge`: `not_agreed` at rest | The fleet stops a round early ([13403](../bugs/bug-13403-the-partial-fleet-stops-a-round-early.md)) | the same refusal, and passes with one more round |
| 2 | 133007650 | `--at-home` | `Agreement`: signed on heads | The judge misses an agreement of the liar's own device ([13401](../bugs/bug-13401-a-judge-misses-a-liars-own-agreement.md)) | traced by prints |
| 2 | 133008007 | `--at-home` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133013797 | `--partial` | `DevicesConverge`: `not_agreed` at rest | The fleet stops a round early ([13403](../bugs/bug-13403-the-partial-fleet-stops-a-round-early.md)) | the same refusal, and passes with one more round |
| 2, in the batch that never ended | 133015600 | `--bulletins` | none: it never ends | **The product:** the leader of a meeting spins ([13412](../bugs/bug-13412-a-leader-spins-on-a-full-queue.md)) | traced by a profile and a print |
| 2 | 133018645 | `--at-home` | `Room`: lacks no declined fact | A wait after a lost list, probably unknown to the judge ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **partly traced; whose mistake it is is a guess** |
| 2 | 133019955 | `--at-home` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133021583 | none | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133022477 | none | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133025892 | `--bulletins` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133027893 | `--at-home` | `NoDifferenceLeft`: lacks a revocation | A quiet revocation is not passed on, probably under limit D ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **partly traced** |
| 2 | 133029957 | `--at-home` | `Agreement`: signed on heads | The judge misses an agreement whose second fingerprint never reached the link ([13401](../bugs/bug-13401-a-judge-misses-a-liars-own-agreement.md)) | traced by prints |
| 2 | 133032043 | none | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133036625 | `--bulletins` | `Progress`: `not_agreed` | Perhaps a refusal in a meeting beside it ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced; a guess** |
| 2 | 133036649 | `--bulletins` | `CutOffTaken`: took a revocation | Not known ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced** |
| 2 | 133037000 | `--bulletins` | `Room`: waits, and its disk has cost it nothing | The judge misses a gap with a tiny `named_rosters` ([13405](../bugs/bug-13405-a-judge-misses-a-gap-from-too-few-names.md)) | traced by prints |
| 2 | 133037490 | `--bulletins` | `Room`: waits, and its disk has cost it nothing | The judge misses a gap with a tiny `named_rosters` ([13405](../bugs/bug-13405-a-judge-misses-a-gap-from-too-few-names.md)) | traced by prints |
| 2 | 133038264 | `--at-home` | `Room`: lacks no declined fact | Perhaps a lost or overflowing list ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced; a guess** |
| 2 | 133040547 | none | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | read from the trace |
| 2 | 133045192 | `--bulletins` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | a guess: the signer's revocation is near the trace's end |
| 2 | 133045953 | `--bulletins` | `CutOffSent` | Perhaps bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced; a guess** |
| 2 | 133046384 | `--bulletins` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | a guess: the signer's revocation is near the trace's end |
| 2 | 133046936 | `--bulletins` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | a guess: the signer's revocation is near the trace's end |
| 2 | 133047624 | `--at-home` | `Room`: answers though its disk has declined facts | Not known, and a wrong answer is not ruled out ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced** |
| 2 | 133047751 | `--at-home` | `CutOffSent` | Perhaps bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) ([13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md)) | **not traced; a guess** |
| 2 | 133047876 | `--at-home` | `CutOffSent` | **The product:** the open bug [10402](../bugs/bug-10402-one-message-below-a-revoked-key.md) | a guess: the signer's revocation is near the trace's end |

## After the fix of the hang

[Bug 13412](../bugs/bug-13412-a-leader-spins-on-a-full-queue.md) was fixed after all, and 5,000 seeds ran on that final code. The batch that had hung failed only in seed 133016324. Of 2,500 from 134000000 with `--at-home`, seeds 134000858 and 134000273 failed. The first two are bug 10402 by their complaint alone, and the last is in [bug 13411](../bugs/bug-13411-seeds-that-are-not-fully-traced.md).
