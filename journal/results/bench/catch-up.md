# meetsync-lab bench catch-up

Seed 1799088384. 8 cores; the machine's load went from 0 to 3.

One unshaped meeting. The receiver and the bare check run on the same cores; the sender may use all.

| receiver        | cores | facts     | facts/s | bare facts/s | % of bare | % by CPU time | peak MiB | target       |
|-----------------|-------|-----------|---------|--------------|-----------|---------------|----------|--------------|
| holds 3,000,000 | 1     | 140,000   | 15,028  | 39,439       | 38.1      | 43.7          | 17.6     | ≥ 70: MISSED |
| holds 3,000,000 | 2     | 140,000   | 20,368  | 78,598       | 25.9      | 43.5          | 20.4     | ≥ 70: MISSED |
| holds 3,000,000 | 4     | 140,000   | 22,125  | 145,124      | 15.2      | 40.9          | 22.5     | ≥ 70: MISSED |
| holds 3,000,000 | 8     | 140,000   | 23,057  | 218,302      | 10.6      | 45.8          | 21.7     | ≥ 70: MISSED |
| empty           | 8     | 3,139,993 | 43,695  | 219,308      | 19.9      | 52.3          | 40.0     | ≥ 70: MISSED |
