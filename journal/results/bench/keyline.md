# meetsync-lab bench keyline

Seed 1799088984. 8 cores; the machine's load went from 3 to 4.

An admin with 50,000 members. Medians in ms by the clock. Only meetsync's include signatures and the disk.

| step                              | meetsync | keyline_memory | keyline ÷ meetsync | target |
|-----------------------------------|----------|----------------|--------------------|--------|
| take in all, then a question      | 849      | 266            | 0.31               |        |
| a question                        | 0.023    | 70.8           | 3,099              |        |
| one more member, then a question  | 0.98     | 240            | 244                |        |
| revoke the admin, then a question | 0.68     | 96.3           | 143                |        |
