# meetsync-lab bench budget --only ageing --facts 3000000 --days 120

Seed 1. 32 cores; the machine's load went from 24 to 23.

Real processes. Memory is private memory, of whichever of the two devices needs more.

| facts in the store                         | 3,000,000 | target    |
|--------------------------------------------|-----------|-----------|
| 15 meetings: peak memory, MiB              | 10.6      | ≤ 64: met |
| 15 meetings: idle memory afterwards, MiB   | 9.20      | ≤ 16: met |
| 31 meetings: peak memory, MiB              | 12.4      | ≤ 64: met |
| 31 meetings: idle memory afterwards, MiB   | 10.5      | ≤ 16: met |
| 62 meetings: peak memory, MiB              | 13.6      | ≤ 64: met |
| 62 meetings: idle memory afterwards, MiB   | 11.1      | ≤ 16: met |
| 125 meetings: peak memory, MiB             | 16.4      | ≤ 64: met |
| 125 meetings: idle memory afterwards, MiB  | 13.2      | ≤ 16: met |
| 250 meetings: peak memory, MiB             | 18.4      | ≤ 64: met |
| 250 meetings: idle memory afterwards, MiB  | 15.7      | ≤ 16: met |
| 500 meetings: peak memory, MiB             | 21.9      | ≤ 64: met |
| 500 meetings: idle memory afterwards, MiB  | 15.0      | ≤ 16: met |
| 1000 meetings: peak memory, MiB            | 21.9      | ≤ 64: met |
| 1000 meetings: idle memory afterwards, MiB | 13.4      | ≤ 16: met |
| 2000 meetings: peak memory, MiB            | 28.4      | ≤ 64: met |
| 2000 meetings: idle memory afterwards, MiB | 14.4      | ≤ 16: met |
| 4000 meetings: peak memory, MiB            | 28.5      | ≤ 64: met |
| 4000 meetings: idle memory afterwards, MiB | 13.3      | ≤ 16: met |
| 8000 meetings: peak memory, MiB            | 32.6      | ≤ 64: met |
| 8000 meetings: idle memory afterwards, MiB | 13.8      | ≤ 16: met |
