# meetsync-lab bench thief

At `8887622`. Seed 1799132491. 4 cores; the machine's load went from 8 to 13.

A stolen team admin spends 64,000,000 bytes of its allowance, in a store of 3,000,000 facts.

| attack           | facts planted | MB sent | facts taken | meetings | as witness | seconds | target |
|------------------|---------------|---------|-------------|----------|------------|---------|--------|
| no thief         | 0             | 0       | 0           | 0        | 0          | 3.00    |        |
| dead-sponsors    | 140,069       | 16.5    | 0           | 57       | 0          | 3.01    |        |
| revoked-sponsors | 210,100       | 15.9    | 0           | 55       | 0          | 3.00    |        |
| last-words       | 140,069       | 34.6    | 0           | 4,011    | 0          | 3.01    |        |
| witness          | 140,069       | 0.99    | 1           | 743      | 742        | 3.00    |        |
| unlisted         | 140,068       | 0       | 0           | 0        | 0          | 3.00    |        |
| live-sponsors    | 140,069       | 0.001   | 1           | 1        | 0          | 5.29    |        |
| live-subtrees    | 140,069       | 0.001   | 1           | 1        | 0          | 5.50    |        |
| late-sponsors    | 70,039        | 17.8    | 70,031      | 18       | 0          | 8.18    |        |
| eight-sponsors   | 140,069       | 1.24    | 17,494      | 5        | 0          | 8.17    |        |
| crowd            | 140,084       | 1.25    | 17,496      | 16       | 0          | 9.01    |        |
| hot-counters     | 4,005         | 17.1    | 102,150     | 25       | 0          | 9.00    |        |
| burst            | 140,069       | 4.91    | 69,603      | 17       | 0          | 9.00    |        |
| half-witnesses   | 68            | 12.4    | 0           | 9,354    | 9,354      | 3.00    |        |
| conflicts        | 5             | 43.6    | 203,728     | 50       | 0          | 4.77    |        |

Honest revocations meanwhile, in ms until they are in force: handed in, which is the wait for the commit
lock and one commit, or brought by a meeting. The acknowledgement also waits for the second copy.
A meeting is cut 100 ms later, and the stall is the longest that one overran that.

| attack           | handed in | median | slowest | acknowledged | by meeting | median | slowest | stall | target     |
|------------------|-----------|--------|---------|--------------|------------|--------|---------|-------|------------|
| no thief         | 63        | 1.33   | 2.34    | 2.36         | 60         | 1.98   | 5.22    | 0     | ≤ 100: met |
| dead-sponsors    | 59        | 1.40   | 3.34    | 3.88         | 59         | 2.63   | 8.84    | 0     | ≤ 100: met |
| revoked-sponsors | 57        | 1.39   | 7.14    | 7.19         | 20         | 3.49   | 9.48    | 24.1  | ≤ 100: met |
| last-words       | 58        | 1.53   | 3.59    | 3.62         | 58         | 3.47   | 7.28    | 0     | ≤ 100: met |
| witness          | 57        | 1.47   | 5.76    | 11.7         | 59         | 2.76   | 5.96    | 0     | ≤ 100: met |
| unlisted         | 61        | 1.43   | 2.75    | 2.50         | 20         | 2.93   | 5.79    | 13.3  | ≤ 100: met |
| live-sponsors    | 102       | 5.34   | 15.4    | 16.5         | 32         | 5.49   | 25.7    | 54.8  | ≤ 100: met |
| live-subtrees    | 94        | 9.59   | 43.0    | 44.0         | 26         | 11.8   | 40.1    | 118   | ≤ 100: met |
| late-sponsors    | 152       | 5.22   | 24.1    | 23.8         | 47         | 7.95   | 40.0    | 65.9  | ≤ 100: met |
| eight-sponsors   | 161       | 4.42   | 12.9    | 20.3         | 44         | 5.92   | 16.2    | 79.1  | ≤ 100: met |
| crowd            | 155       | 14.3   | 30.8    | 32.1         | 43         | 24.8   | 31.8    | 5,696 | ≤ 100: met |
| hot-counters     | 187       | 3.06   | 16.6    | 15.2         | 58         | 4.65   | 12.5    | 13.2  | ≤ 100: met |
| burst            | 163       | 8.71   | 32.5    | 35.9         | 36         | 6.16   | 15.6    | 398   | ≤ 100: met |
| half-witnesses   | 61        | 1.56   | 6.25    | 3.32         | 41         | 13.8   | 19.9    | 0     | ≤ 100: met |
| conflicts        | 98        | 1.96   | 15.9    | 13.5         | 31         | 3.90   | 10.9    | 17.2  | ≤ 100: met |

Questions meanwhile, whether an honest device may act for its team: medians, in µs.

| attack           | other teams | ×    | the thief's team | ×    | target      |
|------------------|-------------|------|------------------|------|-------------|
| no thief         | 61          | 1    | 66               | 1    | ≤ 2: met    |
| dead-sponsors    | 79          | 1.30 | 86               | 1.30 | ≤ 2: met    |
| revoked-sponsors | 132         | 2.16 | 1,182            | 17.9 | ≤ 2: MISSED |
| last-words       | 113         | 1.85 | 119              | 1.80 | ≤ 2: met    |
| witness          | 109         | 1.79 | 110              | 1.67 | ≤ 2: met    |
| unlisted         | 159         | 2.61 | 355              | 5.38 | ≤ 2: MISSED |
| live-sponsors    | 224         | 3.67 | 502              | 7.61 | ≤ 2: MISSED |
| live-subtrees    | 229         | 3.75 | 399              | 6.05 | ≤ 2: MISSED |
| late-sponsors    | 200         | 3.28 | 388              | 5.88 | ≤ 2: MISSED |
| eight-sponsors   | 188         | 3.08 | 554              | 8.39 | ≤ 2: MISSED |
| crowd            | 215         | 3.52 | 339              | 5.14 | ≤ 2: MISSED |
| hot-counters     | 176         | 2.89 | 244              | 3.70 | ≤ 2: MISSED |
| burst            | 171         | 2.80 | 254              | 3.85 | ≤ 2: MISSED |
| half-witnesses   | 497         | 8.15 | 742              | 11.2 | ≤ 2: MISSED |
| conflicts        | 189         | 3.10 | 35,677           | 541  | ≤ 2: MISSED |

The slowest of those questions, and the first ones after a restart, in ms.

| attack           | other teams | the thief's team | first: the team | thief's key trusted | allowed | target        |
|------------------|-------------|------------------|-----------------|---------------------|---------|---------------|
| no thief         | 0.29        | 0.15             | 0.095           | 0.012               | 0.027   | ≤ 100: met    |
| dead-sponsors    | 6.77        | 0.30             | 0.070           | 16.3                | 0.042   | ≤ 100: met    |
| revoked-sponsors | 5.67        | 4.71             | 0.083           | 21.7                | 0.059   | ≤ 100: met    |
| last-words       | 2.29        | 1.35             | 0.10            | 17.0                | 0.076   | ≤ 100: met    |
| witness          | 7.43        | 0.39             | 0.12            | 26.2                | 0.10    | ≤ 100: met    |
| unlisted         | 0.63        | 0.80             | 0.10            | 0.083               | 548     | ≤ 100: MISSED |
| live-sponsors    | 8.57        | 1.84             | 0.13            | 0.002               | 0.032   | ≤ 100: met    |
| live-subtrees    | 9.34        | 5.12             | 0.17            | 0.014               | 0.046   | ≤ 100: met    |
| late-sponsors    | 11.8        | 1.61             | 0.12            | 0.003               | 0.035   | ≤ 100: met    |
| eight-sponsors   | 4.30        | 1.22             | 0.11            | 0.026               | 0.031   | ≤ 100: met    |
| crowd            | 4.02        | 0.69             | 0.10            | 0.037               | 0.033   | ≤ 100: met    |
| hot-counters     | 8.57        | 1.31             | 0.12            | 0.017               | 0.031   | ≤ 100: met    |
| burst            | 7.75        | 4.43             | 0.094           | 0.026               | 0.026   | ≤ 100: met    |
| half-witnesses   | 2.25        | 1.75             | 0.080           | 0.017               | 0.025   | ≤ 100: met    |
| conflicts        | 6.47        | 75.0             | 40.3            | 0.028               | 0.011   | ≤ 100: met    |
