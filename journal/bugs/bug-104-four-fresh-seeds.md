# Bug 104: four fresh seeds fail

Status: fixed

**All four were mistakes of the simulator.** **Found by:** the simulator, in 4 of 12,000 fresh seeds, at `b311854d`. None shows a yes for a revoked key.

| seed | check | cause | |
| --- | --- | --- | --- |
| 203002259 | `Convergence` | A kill had halted a disk just before the faults ended. The simulator noticed only after its last start, and took the dead device for one that does not mend | mended in the simulator |
| 203010391 | `Freshness` | A peer in doubt keeps a confirmed device fresh if it has only that device's word. Another meeting confirmed the device between a delivery and the call that handled it, and the simulator looked only at deliveries | mended in the simulator |
| 203011892 | `Lapse` | A full disk leaves a mark that covers the device's own root, so it refuses even the no for a revoked key, as promise 1 says. The judge excused that only for a key that was itself declined | mended in the simulator |
| 203005564 | `CatchingUp` | A second witness had two sponsors. The device knew it by the chain outside the first witness's branch, and so rightly stopped doubting that branch. The judge allowed this if it ended all doubt. Where another key stayed doubted, it went by the chain that the witness had shown | mended in the simulator |

## Test

All four seeds failed before, and pass now. The last two have scripts in `found/once_seeds.rs`, which failed in the same words: `a_mark_on_its_own_chain_…` and `a_witness_with_a_second_sponsor_…`. The first two have none.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `mend` | See above | It lets a device whose disk has halted die before it starts it. What it then demands is the same |
| the simulator's `Freshness` | See above | It looks for that case before each call that sends too. The case is the same |
| the simulator's `Lapse` | See above | It also excuses a refusal that names a key on the device's own chain as declined, if the device may have a mark |
| the simulator's `CatchingUp` | See above | A witness is another word if any live chain of it avoids the key, as it already was for confirming |

An independent check read the last two changes, and planted no bug against them. Each excuses more than before, and both follow the promises.
`Lapse` already excused every other answer where there may be a mark, so only the no for a revoked or cut-off key is new. It does not check that the mark lies above the named key, or that this chain is live.
`CatchingUp` asks for a live chain that avoids the first witness, so that one's thief cannot be the second.

Another read the first two, and found them as strict. `mend` demands the same after its start, and its further call only lets a halted device die. `Freshness` still needs a confirmed device whose own key is the last that the peer named. That check narrowed it to a peer that is in doubt.

## What it cost

Nothing in the program.

## Later seeds

Of 25,200 more fresh seeds, a third with wide damage, three failed. 12,000 ran at or just before `bae37be`, and the others on the way to the fix of bug 179. Two are [bug 178](bug-178-an-orphan-made-midway.md) and [bug 179](bug-179-a-subkeys-chain-as-its-own.md).

The third, 175077173 with wide damage, is [bug 215](bug-215-a-second-word-was-replaced.md).

## A fifth seed

Seed 82000050 failed `CatchingUp` at `b2642513`, as 203005564 did: a second witness had two sponsors, and cleared the first witness's root while two skipped subtrees stayed doubted. Its history has shifted since, so an independent check replayed it at that commit. With only the change to `CatchingUp` applied, the history is the same up to the failure, and passes. The yes is right: that witness is enrolled by another root too, so the first root's thief could not be it.
