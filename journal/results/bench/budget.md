# meetsync-lab bench budget

Seed 1799088383. 8 cores; the machine's load went from 0 to 2.

Real processes. Memory is private memory, of whichever of the two devices needs more.

| facts in the store                                     | 100,000 | 3,000,000 | 10,000,000 | target               |
|--------------------------------------------------------|---------|-----------|------------|----------------------|
| start to end of first meeting, warm: ms                | 49.3    | 66.7      | 67.1       | ≤ 2 × the first: met |
| start to end of first meeting, warm: CPU ms            | 33.4    | 48.6      | 48.2       |                      |
| start to end of first meeting, cold: ms                | 96.3    | 312       | 498        |                      |
| start to end of first meeting, cold: MiB from disk     | 24.2    | 64.0      | 85.5       |                      |
| 300-fact meeting, unshaped: CPU ms, both sides         | 37.5    | 49.3      | 57.8       |                      |
| 300-fact meeting, unshaped: × its signatures           | 3.94    | 5.40      | 6.29       | ≤ 3: MISSED          |
| 300-fact meeting, standard link: CPU ms, both sides    | 67.9    | 86.2      | 95.1       |                      |
| 300-fact meeting, standard link: × its signatures      | 6.69    | 7.85      | 9.63       | ≤ 3: MISSED          |
| meetings: peak memory, MiB                             | 9.45    | 11.0      | 13.0       | ≤ 64: met            |
| meetings: idle memory afterwards, MiB                  | 7.76    | 9.61      | 11.2       | ≤ 16: met            |
| idle: CPU ms in 5s                                     | 0       | 0         | 0          | ≤ 0: met             |
| flood of 1,000,000: seconds, unshaped                  | 20.9    | 20.7      | 22.6       |                      |
| flood of 1,000,000: peak memory, MiB                   | 42.0    | 41.0      | 39.9       | ≤ 64: met            |
| flood of 1,000,000: idle memory afterwards, MiB        | 9.86    | 10.3      | 10.2       | ≤ 16: met            |
| disk at first: % beyond the facts' bytes               | 39.4    | 30.0      | 29.4       | ≤ 30: MISSED         |
| meetings while sealing or merging: how many            | 354     | 357       | 349        |                      |
| meetings while sealing or merging: median ms           | 38.7    | 62.0      | 64.2       |                      |
| meetings while sealing or merging: slowest 1%, ms      | 53.8    | 78.2      | 91.1       |                      |
| meetings while sealing or merging: slowest, ms         | 61.9    | 92.1      | 118        |                      |
| meetings otherwise: how many                           | 1,646   | 1,643     | 1,651      |                      |
| meetings otherwise: median ms                          | 36.3    | 59.2      | 61.9       |                      |
| meetings otherwise: slowest 1%, ms                     | 49.0    | 72.3      | 82.7       |                      |
| meetings otherwise: slowest, ms                        | 53.2    | 76.5      | 173        |                      |
| questions while sealing or merging: how many           | 2,784   | 3,086     | 3,222      |                      |
| questions while sealing or merging: median ms          | 0.39    | 0.77      | 0.67       |                      |
| questions while sealing or merging: slowest 1%, ms     | 1.02    | 2.24      | 2.11       |                      |
| questions while sealing or merging: slowest, ms        | 4.12    | 4.72      | 4.97       |                      |
| questions otherwise: how many                          | 44,325  | 54,637    | 59,249     |                      |
| questions otherwise: median ms                         | 0.37    | 0.74      | 0.68       |                      |
| questions otherwise: slowest 1%, ms                    | 0.75    | 2.46      | 2.15       |                      |
| questions otherwise: slowest, ms                       | 6.43    | 6.07      | 7.70       |                      |
| 30 days with their merges: peak memory, MiB            | 21.5    | 23.7      | 20.5       | ≤ 64: met            |
| 30 days with their merges: idle memory afterwards, MiB | 14.8    | 12.6      | 15.4       | ≤ 16: met            |
| disk after 30 days: % beyond the facts' bytes          | 32.2    | 30.0      | 29.4       | ≤ 30: MISSED         |
