# meetsync-lab bench alternatives

Seed 1799155146. 8 cores; the machine's load went from 44 to 23.

From link-up until both hold everything, verified and on disk. 3,000,000 facts in each store; 1000 kbit/s, 50 ms round trip.
Negentropy has no handshake or encryption, and its index is built beforehand. "Packed" is negentropy with meetsync's packing.

| difference       | meetsync s | negentropy s | packed s | times as fast | than packed | meetsync KB | negentropy KB | packed KB | target              |
|------------------|------------|--------------|----------|---------------|-------------|-------------|---------------|-----------|---------------------|
| 0 recent         | 0.058      | 0.079        | 0.071    | 1.36          | 1.23        | 2.47        | 0.34          | 0.34      | ≤ 53 ms behind: met |
| 1 recent         | 0.12       | 0.24         | 0.24     | 2.05          | 2.03        | 3.07        | 2.08          | 1.92      | ≤ 53 ms behind: met |
| 10 recent        | 0.15       | 0.31         | 0.29     | 2.06          | 1.96        | 4.64        | 10.9          | 8.42      | ≤ 53 ms behind: met |
| 30 recent        | 0.17       | 0.42         | 0.38     | 2.42          | 2.18        | 7.98        | 26.9          | 19.6      | ≤ 53 ms behind: met |
| 100 recent       | 0.24       | 0.80         | 0.60     | 3.36          | 2.53        | 18.1        | 74.0          | 49.5      | ≤ 53 ms behind: met |
| 300 recent       | 0.47       | 1.71         | 1.12     | 3.60          | 2.36        | 48.4        | 188           | 114       | ≥ 2.2: met          |
| 1,000 recent     | 1.35       | 4.32         | 2.37     | 3.20          | 1.75        | 153         | 514           | 269       | ≤ 53 ms behind: met |
| 3,000 recent     | 3.84       | 11.3         | 5.37     | 2.93          | 1.40        | 451         | 1,382         | 646       | ≤ 53 ms behind: met |
| 20,000 recent    | 26.2       | 73.4         | 34.0     | 2.80          | 1.30        | 3,045       | 9,139         | 4,225     | ≤ 53 ms behind: met |
| 0 scattered      | 0.059      | 0.077        | 0.070    | 1.30          | 1.18        | 2.47        | 0.34          | 0.34      | ≤ 53 ms behind: met |
| 1 scattered      | 0.12       | 0.25         | 0.26     | 2.14          | 2.18        | 3.09        | 2.08          | 2.00      | ≤ 53 ms behind: met |
| 10 scattered     | 0.15       | 0.37         | 0.36     | 2.44          | 2.37        | 4.68        | 17.2          | 14.8      | ≤ 53 ms behind: met |
| 30 scattered     | 0.17       | 0.61         | 0.59     | 3.54          | 3.44        | 7.96        | 48.3          | 40.9      | ≤ 53 ms behind: met |
| 100 scattered    | 0.24       | 1.39         | 1.18     | 5.83          | 4.97        | 18.5        | 143           | 119       | ≤ 53 ms behind: met |
| 300 scattered    | 0.48       | 3.42         | 2.84     | 7.16          | 5.94        | 49.3        | 393           | 320       | ≥ 4: met            |
| 1,000 scattered  | 1.38       | 9.59         | 7.64     | 6.96          | 5.54        | 156         | 1,163         | 919       | ≤ 53 ms behind: met |
| 3,000 scattered  | 3.89       | 25.3         | 19.5     | 6.51          | 5.01        | 459         | 3,119         | 2,385     | ≤ 53 ms behind: met |
| 20,000 scattered | 26.2       | 132          | 92.2     | 5.04          | 3.52        | 3,082       | 16,318        | 11,421    | ≤ 53 ms behind: met |
