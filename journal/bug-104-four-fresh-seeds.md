# Bug 104: four fresh seeds fail

**Two are mended, and two are open.** **Found by:** the simulator, in 4 of 12,000 fresh seeds, at `b311854d`. None shows a yes for a revoked key.

| seed | check | cause | |
| --- | --- | --- | --- |
| 203002259 | `Convergence` | A kill had halted a disk just before the faults ended. The simulator noticed only after its last start, and took the dead device for one that does not mend | mended in the simulator |
| 203010391 | `Freshness` | A peer in doubt keeps a confirmed device fresh if it has only that device's word. Another meeting confirmed the device between a delivery and the call that handled it, and the simulator looked only at deliveries | mended in the simulator |
| 203011892 | `Lapse` | A full disk leaves a mark that covers the device's own root, so it refuses even the no for a revoked key. The judge excuses that only for a key that was itself declined. By reading, the documents allow the refusal | open |
| 203005564 | `CatchingUp` | A device stops doubting a first witness while it still doubts a subtree that was skipped. It seems to have met a second witness under a second sponsor, which the judge knows by its other chain. That was not confirmed, so **the library may be wrong** | open |

## Test

The first two seeds failed before, and pass now. None of the four has a test: their stories change with the sources, and no script was written for want of time.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `mend` | See above | It lets a device whose disk has halted die before it starts it. What it then demands is the same |
| the simulator's `Freshness` | See above | It looks for that case before each call that sends too. The case is the same |

An independent check read both, and found them as strict. `mend` demands the same after its start, and its further call only lets a halted device die. `Freshness` still needs a confirmed device whose own key is the last that the peer named. That check narrowed it to a peer that is in doubt.

## What it cost

Nothing in the program.
