# Bug 12905: a repair slows down as it goes

Status: open (cost). A repair indexes every fact anew, even if only one small file of the index is lost, and takes longer for each fact as the store grows. The device answers nothing meanwhile. It took 212 s at 3 million facts, and would take about 75 minutes at 30 million. `compact` slows down likewise. Provisioning from a snapshot is faster.

**Found by** [an independent check at 30 million facts](../results/thirty-million.md), twice. Neither repair was run to its end. It was not tried on release 0.3.0.

**Cause, by reading.** `private_merge` lets 20 tables and more pile up, and `index_privately` looks each fact up in all of them, on one thread. That was not profiled. Also, one lost small table throws the whole index away.

**Tried.** Nothing yet.

**Test.** `the_repair_of_a_small_table_does_not_grow_with_the_store` is marked. The loss of a table of 64 facts costs 6,414 reads behind 1,000 facts, and 39,569 behind 4,000. The pile of tables begins only beyond 32 MiB of index, and has no test.
