# Bug 12912: four new seeds of the simulator fail, each for a refusal

Status: fixed in the judges. The product was right in each, except where a row names an open bug.

**Found by** 500 seeds from 128000000 for each of the usual options, `--partial`, `--bulletins` and `--at-home`, on `3a1653dc`. All four are of `--at-home`. Seed 127000714 and the fresh seeds from 131000000 are traced here too.

**Causes.** Prints in the library showed each, unless its row says otherwise. No fix of the product bred a fault, but the judges had not been taught several of its rules.

| seeds | what happened | the old rule | the new rule |
| --- | --- | --- | --- |
| 128000291 | A peer gave a short digest of its revocations and took it back, and the link broke in between. The device rightly refused that sponsor's keys | A digest is taken back when that message is sent | When the flight with that message has arrived |
| 128000327, 131002691 | The device's only disk was full, and took no list of awaited revocations. After a restart the device waited in each subtree that may have been full ([bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md)) | Only a failure other than for lack of room can cost the list | Any failed write of its only disk, until maintenance has had time to repeat it. The rule is narrower otherwise ([bug 12557](bug-12557-a-wait-that-the-simulator-cannot-explain.md)) |
| 128000403, 131000833 | A full subtree declined an admin together with the admin who had enrolled her. The device awaited both | Only a roster is awaited with its signer | So is an admin |
| 128000474, 131000714, 131000836 | The writes of the device's only disk failed during an import of revocations, and the device restarted. It had only their keys' names, and no peer had the revocations. This is the open [bug 1341](bug-1341-a-name-that-nobody-can-fill.md), which the judge of the contract counts | The simulated operator hands in again only what had no room | Also what came with a failed write, and was in no file of the write-ahead log at the next start |
| 127000714 | A wiped device had more full subtrees than `left_out`, so it left out a wider one. It caught up from its own root, stayed unconfirmed about the top of that subtree, and said yes for its own key | Only a subtree that is full at the witness can keep a key unconfirmed after a meeting with the own root | So can one that stands for several that are full here |
| 131000541 | The simulator runs an import inside a job's creation of a file. A read in it took 18 s, so that write hung, and the device refused as `no_room` ([bug 11006](bug-11006-a-frozen-disk-says-yes.md)) | No write hangs | That refusal is true for 10 s after a write that the simulator has held up for 10 s |
| 131000747 | The device awaited a lost roster, which no peer had | The operator took that for a wait for too many revocations, and so never gave the roster up | A refusal that names a team is for a roster |
| 131006110 | The operator gave up a lost roster while the device had only the name of a revoked key. That declaration also says that the revocations were handed in again, so the device then trusted the key | The operator holds that declaration back only under the alarm | Whenever the device refuses a key as `revocation_declined`. That yes is the open [bug 13400](bug-13400-giving-up-a-roster-forgets-revoked-names.md). The seed also led to [bug 13050](bug-13050-the-cure-for-a-name-closes-the-gap.md) |
| 131007815 | A peer named only some of its heads in a full subtree, and one of them was declined. The device waited for the others below that signer | The judge did not know that comparison | After a list that is not whole, or has over two lacked heads, it may wait below their signers, or where those meet |
| 131014441 | The message that took a digest back had arrived, but the meeting had failed on a message before it | What has arrived is read | Not in a meeting that the device has given up for a fault |
| 131013695 | A lying root called the witness revoked, in a meeting that ran beside the complete one | After a complete meeting the device answers about its witness | Unless a peer above that key has called it revoked in another meeting, which was still open when this one began |
| 131013258 | A new device had answered on its briefing, and the subtree then filled. Until it has caught up, it says `not_caught_up` in place of `not_agreed`. This was read from the trace and the code | Limit E excuses only a refusal that names the subtree | Also that refusal of a new device, if every chain of the key lies in a full subtree |
| 131014160 | The device acknowledged a roster in the call that found damage, and was then put back. Its second folder named the roster | Only a roster that was listed can be lost | Also one that was acknowledged in a call after which the device could not list |
| 131015556 | A read failed as the device unpacked facts that it held already. It ended its agreements, since they could have been revocations | That takes a fact that it lacks | Any fact that it has been sent in that meeting |
| 131017795 | The operator's second visit brought dozens of unattached revocations, and small caps let four cross in a meeting. This was read from the trace | Only those from before that visit earn further rounds of meetings | Those that it brings do too, at the same rate |
| 131019602, 131019633 | Since the fix of [bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md), a device goes on waiting for a declined rival of the roster in force. No peer had it | The operator gives up only a roster above the one in force | Also one of that version |
| 131023501 | The liar that only jams sketches flipped a bit of the further revocations in a short sketch, so its peer rightly hung up. This was read from the code, and the seed passes with the change | It flips the field's eleventh byte | It flips that byte of the first cell |

Seed 131014671 was a fault of the product, [bug 13051](bug-13051-a-small-log-gives-back-its-records.md). Seeds 131004034, 131006766, 131010456 and 131014992 are the open [bug 10402](bug-10402-one-message-below-a-revoked-key.md), by their traces.

**One seed still fails:** 131023187 with `--at-home`. It is [bug 13407](bug-13407-a-judge-misses-an-overflow-in-the-review.md).

**The excuse for `facts_missed` is narrower too.** Any damage used to explain that refusal. Where it names no peer, the judge of the design now demands a failing or full disk, a death in a call, harm to the lists or the names, facts that came to a damaged store, or harm to the log that the second folder cannot make up for. Damage to the index or the manifest alone is no cause. In about 3,000 seeds, prints showed only a lost or truncated log behind the refusals that had none of the other causes, and only on devices without a second disk. This excuse still does not expire.

The history checker still accepts damage to the log, the index or the manifest. By the library's code, a kill beside any of those can open the gap, and the checker kills at all times.

**Test.** `refusals_whose_causes_the_judges_once_missed` runs a seed of each row. A seed replays only on the same code.
