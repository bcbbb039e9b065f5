# An independent check of the roster names, the gap's marker and the carrier's account

It covers the fixes of bugs 771, 4000, 6311, 6903, 6904, 6907, 7105 and 7201, and every test and judge that changed with them. Its author wrote none of those. It dealt with three bugs:

| bug | what | state |
| --- | --- | --- |
| [8700](../bugs/bug-8700-a-wipe-and-a-move-forget-removals.md) | a wrong yes after a wipe and a move of the second folder | fixed by this check, so with no second reader |
| [8701](../bugs/bug-8701-a-lost-file-of-names-and-a-wipe.md) | a wrong yes after a wipe and the loss of one more file | fixed by this check, so with no second reader |
| [7301](../bugs/bug-7301-the-status-misses-a-witnesss-gap.md) | a clear status beside refusals | fixed by this check, so with no second reader |

## Losses, on real daemons

A device held a removal, suffered one of these, and met two witnesses that had not heard. A client asked about the removed member all the while. Then the device met the removal's signer.

| the loss | that team | another team |
| --- | --- | --- |
| a wipe or a restore: once, twice, one after the other, on a partial device, around a compaction, before `declare-current`, from a peer's snapshot, among peers of release 0.2.0 | refused | answered |
| the same if the witnesses do not know the signer, or the roster had been pending | refused | answered |
| a move of the second folder and then a wipe, also between two wipes; a move with a restore; the second folder lost, a start, and a wipe | refused | answered |
| a power cut in the catching up, at each of 32 syncs after a restore and every second of 59 after a wipe | refused | answered |
| a power cut at each of 24 syncs of the removal's `add`, and a wipe | refused in the 13 cases in which it held the roster | answered |
| an upgrade from 0.2.0, one command, and a wipe | refused | answered |
| a wipe or a restore before the upgrade, or after a first daemon that was killed as soon as it listened | refused | **refused for a period** |
| `acknowledged` cut short, and a wipe | refused | refused for a period |
| a move with a wipe | **allowed** (bug 8700) | |
| `acknowledged` deleted or emptied, and a wipe | **allowed** (bug 8701) | |

The signer's meeting ended each refusal about one team. Twelve more scenes filled a small disk to the last block, most of them to the last inode too: under the store, the second folder or both. A kill followed, and then a wipe, a restore, a move or two more kills. Only the two with a move and a wipe gave a yes, and no longer do.

The history checker ran for 60 s on two machines, with 7 upgrades, 6 wipes and a restore, and found no violation. That run had 13 refusals as `facts_missed`, and none as `fact_awaited`.

## Cut meetings

A relay between two daemons cut the link after so many of the carrier's bytes. The gate had met a witness before. Its key was proved within the first 1.2 KB. Both sides dialed in turn.

| the carrier has revoked | a yes is left at | none is left from | honest keys refused then |
| --- | --- | --- | --- |
| an admin's 3,000 devices | 3 KB | 6 KB | her other 20 |
| the same, while the gate has 3,000 that she lacks | 3 KB | 6 KB | her other 20 |
| a tablet's 800 subkeys | 1.5 KB | 3 KB | its other 20 |
| an admin's 200 devices | 3 KB | 4.5 KB | 0 |
| a tablet's 100 subkeys | 3.5 KB | 6 KB | 0 |
| an admin's 8 devices, beside 200 of another admin | 1.5 KB | 3 KB | 0 |
| an admin's 9 devices | 1.8 KB | 2.2 KB | 0 |

No key of another admin was refused, and a full meeting ended every refusal in each row but the second, which had none. So the fix holds. A gate of release 0.2.0 gets its full meeting, but after a cut at 40 KB still says yes for about 2,500 of the 3,000, since it ignores digests.

## The limits

- **Bug 78 had been widened** to the round trips between the carrier's proof and its account. That is not forced: in the fifth row the carrier sent a whole flight in between. Its status is as before, and that case is back in bug 7201, which is open.
- **Bug 771 is limit A.** A device that cannot read its store must bound what it hears, as in bug 20. To refuse after the repair, because a carrier had more, would let one stolen tablet stop all its answers. A refusal only below the carrier would end with the witness that every repair needs anyway.
- **The fetching is bounded.** The advance of 113 KiB is given once, and only to a peer with a signed chain. Each of at most 8,192 named keys is verified and paid back once. Every turn strikes off a key, so there are at most 8,192 turns. A thief that serves one revocation a turn is asked for 256 names each time, which is about 16 MB in all for its 2 MB. This was read, not run.

## The changed judges

| change | verdict |
| --- | --- |
| The simulator's excuse for a digest | **Narrowed.** It went by the sponsor's key alone, so it would have excused a liar who appends another admin to its chain. It now needs the very chain, and ends once that meeting is whole. |
| No seed sent a digest | The account's names now go by the cap `named_keys`, which has the same usual value and which the simulator shrinks. 3 of the first 60 seeds send one. The 8 digests and 512 sponsors are still not shrunk. |
| The checker's `may_be_called_revoked` | **Narrowed.** Any revocation anywhere, even a later one, and any visit from above would do. The visitor must now be able to hold it, and a complete meeting is no excuse. `test_called_revoked.py` runs it for the first time. It still has no excuse for digests, so a run with over 256 revoked keys below a carrier may raise a false alarm. |
| The checker's `Run.follows_loss` | Right for `fact_awaited`, and now tested. **Narrowed** for carriers: one that was wiped only after its meeting must still have closed the gap. |
| `has_caught_up`, for seed 7201008 | Accepted. The judge measures the subtree itself, excuses no revocation, and still holds every answer against its witnesses. Without it, promise 11 and this check cannot both hold. |
| `check_heads` waits for the bytes of the same call | As strict. |
| The design judge after a wipe | Accepted: it allows only rosters that the device had held. |

## The changed tests

- `NoFileCanBeMade` has the same assertion, and its scene now really fills the disk. The scenes above agree with it.
- Leaving the empty `gap-saved` out of the damaged files and the fuzzer's seeds loses no byte that was covered.
- The test of finishing from another thread reads the announcement first, and asserts the same.
- `test_every_reading.py` only gains operations. The lab's fifth check is stricter. The field guide's changes follow its new story.
- The fleet's test now wants under 3 MB on a device of the earlier release, as was ordered. It thereby loses its only proof that the measure can exceed 3 MB.
- Two tests of a lost log now also remove the names before they expect a gap, and each has a new twin that demands none without that. Together they are stricter.

## The simulator

630 fresh seeds ran, 90 in each of the seven modes, from 8701000, 8702000 and so on. Three failed, with and without this check's changes. A fourth was handed over. Each is a refusal, and none a wrong answer. **No judge was changed for them, so all four still fail.**

| seed | what happens | at fault |
| --- | --- | --- |
| 8701041 | A failed read keeps a device from unpacking facts, so it ends its agreements, as it should. A debugger showed that call. | The design's judge, which has that excuse and misses it here. Probably the meeting's report already blamed the disk. |
| 8702054 `--wide-damage` | A device's only witness has got a gap, and its new complete agreement replaces its earlier one. | The judges disagree. The design's expects that, and the contract's wants the earlier word to stand. |
| 8707027 `--partial` | A depot last met the other while that had a gap. By the trace, later meetings closed it. | The run's ending, which asks about the witness's gap only after it has closed. |
| 910043 | A cut meeting brings facts of a full subtree, so the device withdraws that from its agreement and denies no unknown key. A debugger showed that call. | The contract's judge, which does not find the subtree full. Probably that is because the sender's disk was put back before the facts were read. |

## Not done

Bugs 771, 4000, 6311 and 7105 were not tried on real daemons, and neither was a cut meeting with a root. The planted bugs were not run.

## Six scripts that stalled

Since the simulator lets the rest of a run come too late, it silences even a faultless link for a moment. Six of the saved scripts took that for a stalled meeting. Their loop now lets exactly that time pass, and any other step without progress still fails. That change has had no second reader.
