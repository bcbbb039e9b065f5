# Bugs 1271 and 1272: two stalls under small caps

Status: fixed

Both are fixed, and each is guarded by its seed in `tests/sim/seeds.rs`. Neither was reproduced with the usual caps.

## 1271: a span that nobody divides

In seed 1270000690 with `--at-home`, the follower's longest sketch was shorter than the leader's slice. It had nothing in the span, so it answered with one part.
The leader found that part small enough, and asked again, until the meeting timed out. A follower on a slow link has a lower limit than its leader too.

The leader now divides such a span by its own items, as it did with one that is given up (`Leader::split`). Sharing the limits would need a new message.

## 1272: a request that is always cut in the same place

In seed 1270000464 with `--at-home`, two facts shared a short id, and the queue had room for one. It took the one with the lower address, which the peer had, however often the peer asked.
A request that overflows now keeps first what has not been sent.
