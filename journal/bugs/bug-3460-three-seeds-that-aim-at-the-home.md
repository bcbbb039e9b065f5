# Bug 3460: three of 1,000 seeds that aim at the home fail

**Found by** the simulator, at `260534a6`, with `--from 3300000000 --seeds 1000 --at-home`. **Open.** None is traced, so it is not known whether the product or a judge is wrong, or whether a fix bred them.

| seed | what the judge says |
| --- | --- |
| 3300000859 | A phone has lost a revocation, and has not noticed |
| 3300000080 | A root does not mend itself |
| 3300000888 | A phone needs an operator, and has not lost every copy |

The first may be a loss. It has no marked test, since a seed replays only on the same sources.
