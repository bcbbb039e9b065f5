# Benchmarks

**These results are of the first design**, but for `trust` and `thief`, which are of `8887622`, on 4 cores of a busy machine, and `alternatives`, which is of `d196af2`, on 8 (`--jobs 6`). Later ones are with [the second design](../second-design.md) and [the third](../third-design.md).

    cargo build --release --features meetsync-lab/rivals
    target/release/meetsync-lab bench NAME --out results/bench

| NAME | what it measures | minutes, once its worlds are cached | told in |
| --- | --- | --- | --- |
| [`budget`](budget.md) | memory, CPU, start-up, disk and stalls at 100,000, 3 million and 10 million facts | 23 | [the budget](../../decisions/budget.md) |
| [`budget --only ageing`](ageing.md) | memory over 8,000 meetings, with `--facts 3000000 --days 120` | 18 | the same |
| [`catch-up`](catch-up.md) | a backlog on a fast link, against bare signature checking | 4 | the same |
| [`alternatives`](alternatives.md) | meetings against the `negentropy` crate, with and without packing, and [a plot](alternatives.svg) | 5 | the same |
| [`trust`](trust.md) | revoking, one more fact and one question, in large stores and under floods | 6 | [verdicts](../../decisions/verdicts.md) |
| [`thief`](thief.md) | how long a stolen admin keeps a revocation or a question waiting | a few | [caps](../../decisions/caps.md) |
| [`keyline`](keyline.md) | verdicts against the `keyline_memory` crate | 1 | [verdicts](../../decisions/verdicts.md) |

`keyline` and `budget --only ageing` have settled their questions and left the lab: run them at `af4eb1e`. Only `alternatives` and `keyline` need the feature `rivals`; no other build compiles those crates. All need Linux, and `budget` needs
about 15 GB of disk. Each signs new facts from a new seed (`--seed` repeats one), and stops at a wrong answer. `--help` shows how to make one smaller.

The others are of commit `4bf7b3e`, one run each, on virtual machines of 8 cores that ran nothing else. The ageing alone is of `07a55c0`, on a busy machine
(its first 30 days, run again at `4bf7b3e`, reached 15.7 MiB at rest and 23.7 at the peak). Nothing was run on a phone.
