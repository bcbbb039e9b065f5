# Check of the overtaking of backlogs

An independent check of [the one queue](../decisions/news-overtakes.md), by someone who wrote none of it.

## What broke

| bug | what | bred by a fix | now |
| --- | --- | --- | --- |
| [7200](../bugs/bug-7200-a-thiefs-flood-under-a-root.md) | One stolen team admin stopped all answers at a gate that a root called | yes | fixed |
| [7201](../bugs/bug-7201-keys-below-a-carrier-that-are-not-named.md) | Part of bug 78 was called a limit, and is not forced | no | open |
| [7202](../bugs/bug-7202-long-removals-in-the-same-region.md) | A thief's long removals delay a removal in its region | yes | open |

## Real processes

Daemons of a debug build and of release 0.2.0, with 50 teams in 5 regions and up to 10,000 facts, on a relay of 125 KB/s and 50 ms. The machine ran at up to seven times its cores' load, and the times include the polling. Each is one run with the gate as dialer, and one as listener.

| the latest removal, beside | at the gate after |
| --- | --- |
| 2,500 removals and 4,000 subkeys | 0.70 s, 0.93 s |
| the same, from or to release 0.2.0 | 0.74 to 0.79 s |
| the same, dated 1970 or 2099 | 0.80 to 0.82 s |
| the same, to a device that keeps one region | 0.77 s, 0.79 s |
| the same, if it has 1,000 members itself | **1.10 s, 1.21 s** |
| 300 rosters of 200 members; 150 of 1,000 | 0.63 s; 0.92 s |
| a thief's 5,000 later removals, or 8,000 invented teams | 0.60 to 0.77 s |
| a thief's 4,000 revocations, with and without their enrollments or other teams' removals | 0.48 to **1.07 s** |
| 300 later honest removals, so that it is not the latest | 1.5 s. Release 0.2.0 took over 3 s |
| each of three hops through two hubs that are behind, with each of the three dates | 0.47 to 0.75 s |

After each case but the hubs', the next meeting ran to its end, and a further one moved nothing. That includes both pairings with release 0.2.0. No meeting was cut as malformed.

**Revocations are no slower.** One took under 0.1 s and 60 under 0.3 s, in all four pairings. Of 2,000, the first 150 KB brought 863 to 953 under release 0.2.0 and 981 to 1,027 now, in six alternating runs each. A first comparison that did not alternate had shown a fifth fewer, under a changing load. Of 1,000 subkeys' revocations, 75 KB brought 507 to 615 then and 458 to 680 now, in runs that did not alternate.

## Read, and not run

- **Promise 4.** A revocation on which an agreement depends still goes out of turn. Only the others joined the queue, and those could be dropped before too. A span counts as delivered only by its own items, which are never evicted, and agreement still needs equal fingerprints. No fault was found.
- **Messages that a peer would refuse.** Each passes the receiver's own check before it leaves. So none is sent, but one can still be built, and then ends the meeting. No honest way to that was found. A follower of release 0.2.0 can still list too many ids.
- **Bug 1240.** A meeting that is cut for its memory keeps what is packed. That was not tried on real processes.
- **Bug 78.** The two histories hold for keys outside the carrier's subtree, and for a cut before the carrier has proved its key. Its status now says only that.

## Changed tests and judges

| change | verdict |
| --- | --- |
| A second list of names no longer ends the meeting. The test bounds the lookups at 512 | The design orders it, and the test had never been run. The bound is exact |
| Both judges take a request for news as asking for a key | As strict. It replaces a probe, which the same names prompted and which was excused alike |
| The simulator allows a lapse after a failed read in a meeting that has offered facts | Wider than the behaviour, since it cannot see which read failed. It excuses refusals only, and no answer |
| The flood `huge-facts` left the known misses, and came back | The list and the saved floods are as in release 0.2.0. The other miss grew from 11 refusals to 16, within its old limit of 22 |
| The scheduler's new test of shares failed, and then asked for 494 of 1,000 in place of 495 | Its stated bound of 11 facts was wrong: the lead reaches 14, and 17 with ranks in bursts. It did not grow in 100,000 turns. The test now also runs 20,000 turns, and fails if the lead grows |
| Seven tests lost their marks | Nothing else in them changed |
| Heads: both judges excuse a missing roster whose list, version and chain the device holds | A loosening that the design orders. Such a roster falls with the one held, so it can change no answer |
| Heads: a returning device's test no longer expects most teams to be refused | Ordered. It now checks that the backlog has not crossed, and that each roster answered is the witness's |

## With the heads

The cases with real processes were run again with the comparison of heads, before that was merged. The latest removal beside 2,500 others then took 0.88 to 1.04 s, and with 1,000 members 1.18 and 1.35 s. So it can just miss the target of 1 s. The other cases were about as before.

## Simulator

| build | seeds | modes | failed |
| --- | --- | --- | --- |
| `checked`, without heads | 150 from 7,200,000 | plain, `--wide-damage`, `--at-home`, `--partial`, `--resuming`, `--bulletins` | 7200041 |
| the same | 60 from 7,201,000 | plain, `--at-home`, `--resuming`, `--bulletins` | 7201008 |
| debug, with heads | 150 from 7,210,000, and 100 from 7,220,000 | all six, and `--behind` | 7210110, 7220024 |

None shows a wrong verdict or roster. All four failed at the end of this check, since no judge was changed. [They were settled later.](five-failing-seeds.md)

| seed | the judge says | what happened |
| --- | --- | --- |
| 7200041 `--bulletins` | An answer lapsed | A key above the device refused it without proof, which ends its answers by design (bug 496). `link/promises.rs` notes that only after `node.call` has asked its questions. With the note ahead of that call, the seed passes. That change was not applied here, since nobody else had checked it |
| 7210110 and 7220024 `--behind` | It answers on heads from a full subtree | The witness had named that subtree as unlisted. The device was the leader and had just agreed on those rosters, and its `Agreed` comes next on the link. `checks/heads.rs` learns of an agreement only from that message. The contract's judge passes both |
| 7201008 `--bulletins` | A wiped device answers before it has caught up | It lacked one fact of an unknown kind, in a subtree that its witness, with a smaller allowance, had called full. The contract's judge excuses only what is full at the device itself. The design's judge passes, and the answer, about its own key, was right. It was not settled whether the device or the judge should change |
