# An independent check: changed fault tests, handovers, requests and datagrams

## Were the tests wrong, and are they as strict?

The seven histories that had failed ([the causes](real-faults.md#too-few-witnesses-at-the-end)) were judged again, before and after the changes.

| change | was the test wrong? | as strict? |
| --- | --- | --- |
| A snapshot at the end, if too few witnesses are left | Yes. The design forbids a branch to confirm a wiped device alone | Yes. The history that failed still fails, with 6 violations for 3, and the judge works out that each snapshot was due |
| A refusal may name a fallen witness | Yes. The refusal was due, and its reason true | Yes. The same questions may be refused as before |
| A meeting makes up for a repair that an earlier run made | Yes | **No.** A device that lost facts, and said that it had caught up *before* that meeting, now passed. The old judge caught it. Mended: such a run is judged like any other after a repair, and that doctored history is a test |
| What was agreed before a refusal stands | Yes | Yes. The caller must still hold all that the witness held, which is the rule for the called side too |
| The handover's test waits until every device holds the copies | Yes: it asked for what the rules forbid, since a revocation goes first and a cut-off key gets a no at once | Not alone. The library's test has the case that it dropped: the leaver is revoked while devices lack copies, and one meeting each makes all well |

So "nobody is locked out meanwhile" holds until the leaver is revoked. **It does not hold after that** on a device that gets the revocation without the copies, until its next complete meeting.
"Costs nothing" is true only of the device that says it. The program and the documents say so.

## A running meeting brought back a withdrawn agreement

A device declined a fact in one meeting, and rightly refused to answer there. Another meeting, which had agreed on that subtree earlier, then recorded all its spans again, and the yes came back with nothing new agreed.
That broke [promise 5.4](../docs/promises.md#5-a-yes-needs-agreement), though the yes was still one that the witness would have given. `thieves/found_full.rs` showed it.
A running meeting now loses what is found full elsewhere. Comparing times was rejected: it would also keep a meeting from agreeing again on a subtree that it has itself made room in.

## Attacks

| on | tried | result |
| --- | --- | --- |
| handover | A stolen leaver hides a flood behind the plan | **Worked.** The plan showed one key, and the successor signed 4,201 facts, which outlast the leaver. Now over 4,096 unlisted facts are refused. Copying only some could drop a notice or change a verdict |
| | Two stolen admins promote the device, whose chains as an admin are read first | **31 copies, where 15 were promised.** It is bounded, so the promise is corrected |
| | A thief below the signer plants rosters and notices | None is copied |
| requests | A revoked key that is still listed carries a new sponsor, or a subkey; an admin of another team | No |
| | A signer with 1,000 enrollments, half of them dead | At most twice the reads of one with 100 |
| datagrams | A valid one is replayed, of a key with 600 or 3,000 enrollments, beside 300 or 1,500 revocations | 211 reads for both |

Replays, other verifiers and teams, confusion with facts, a yes without agreement, forged consents, crowding a radio and freshness had tests already. They were read and run, and no way round them was found.

**What is left.** A successor copies the leaver's current rosters whatever they list, and whatever their version: the plan names only the teams. An honest leaver with over 4,096 revoked admins and devices cannot be taken over.
