# meetsync-lab bench trust

At `8887622`. Seed 1799132112. 4 cores; the machine's load went from 14 to 7.

Revoking, up to the first changed answer. Medians; the clock's time includes the disk's sync.

| revoked                       | facts below it | clock µs | CPU µs | × a device | target   |
|-------------------------------|----------------|----------|--------|------------|----------|
| a device of the quietest team | 11             | 713      | 360    | 1          |          |
| its admin                     | 470            | 834      | 473    | 1.31       | ≤ 2: met |
| the busiest team's admin      | 47,784         | 1,035    | 678    | 1.88       | ≤ 2: met |

One more fact, then "may this key act for the team?". Medians in µs of CPU, beside a store that took turns with it:
the small one, or the large one without the flood of 1,000,000.

| store                          | fact | by the clock | question | first   | slowest later | fact × | question × | target   |
|--------------------------------|------|--------------|----------|---------|---------------|--------|------------|----------|
| 100,000 facts                  | 204  | 407          | 25.7     | 89.6    | 39.5          | -      | -          |          |
| 3,000,000 facts                | 209  | 407          | 38.6     | 114     | 91.8          | 1.02   | 1.50       | ≤ 2: met |
| + enrollments                  | 228  | 447          | 36.0     | 138     | 73.9          | 1.07   | 0.94       | ≤ 2: met |
| + enrollments, revoked         | 275  | 518          | 44.3     | 39.5    | 93.6          | 1.21   | 1.07       | ≤ 2: met |
| + own-admin                    | 231  | 458          | 38.8     | 163     | 95.3          | 1.07   | 0.95       | ≤ 2: met |
| + sybils                       | 219  | 394          | 35.9     | 138     | 65.8          | 1.06   | 0.93       | ≤ 2: met |
| + sybils, revoked              | 252  | 429          | 43.5     | 41.3    | 91.2          | 1.17   | 1.05       | ≤ 2: met |
| + revocations                  | 277  | 517          | 40.2     | 123     | 124           | 1.21   | 0.98       | ≤ 2: met |
| + revocations, revoked         | 289  | 521          | 48.4     | 48.3    | 119           | 1.24   | 1.12       | ≤ 2: met |
| + rosters                      | 250  | 526          | 63.5     | 172     | 130           | 1.08   | 1.54       | ≤ 2: met |
| + rosters, revoked             | 248  | 483          | 50.2     | 102     | 115           | 1.11   | 1.14       | ≤ 2: met |
| + conflicting-rosters          | 251  | 530          | 26.0     | 146,535 | 73.3          | 1.09   | 0.60       | ≤ 2: met |
| + conflicting-rosters, revoked | 245  | 465          | 47.1     | 169     | 103           | 1.08   | 1.06       | ≤ 2: met |
| + signers                      | 267  | 598          | 26.4     | 144,822 | 113           | 1.16   | 0.56       | ≤ 2: met |
| + signers, revoked             | 264  | 495          | 50.5     | 149     | 127           | 1.05   | 0.93       | ≤ 2: met |
| + conflicting-signers          | 266  | 488          | 31.4     | 155,617 | 164           | 1.19   | 0.68       | ≤ 2: met |
| + conflicting-signers, revoked | 264  | 496          | 55.3     | 167     | 112           | 1.12   | 1.04       | ≤ 2: met |

The first question after a restart, when the team's stolen admin has signed 67,108,864 bytes.
Medians of 5 restarts, in ms of CPU.

| shape           | facts   | first | slowest | by the clock | second | first, once revoked | target     |
|-----------------|---------|-------|---------|--------------|--------|---------------------|------------|
| one-signer      | 392,446 | 56.7  | 57.2    | 56.7         | 0.065  | 0.14                | ≤ 100: met |
| many-signers    | 391,036 | 61.2  | 62.6    | 61.2         | 0.054  | 0.13                | ≤ 100: met |
| deep-repeats    | 403,524 | 48.9  | 50.5    | 48.9         | 0.062  | 0.13                | ≤ 100: met |
| signer-each     | 318,800 | 44.4  | 45.0    | 44.4         | 0.059  | 0.10                | ≤ 100: met |
| deep-signers    | 318,801 | 64.5  | 64.9    | 64.5         | 0.061  | 0.13                | ≤ 100: met |
| revoked-signers | 329,499 | 39.0  | 39.5    | 39.0         | 0.054  | 0.13                | ≤ 100: met |
| interleaved     | 334,698 | 47.1  | 47.8    | 47.2         | 0.057  | 0.13                | ≤ 100: met |
