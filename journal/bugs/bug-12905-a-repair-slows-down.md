# Bug 12905: a repair slows down as it goes

Status: open (cost). A repair takes longer for each fact as the store grows, and the device answers nothing meanwhile. It took 212 s at 3 million facts, and would take about 75 minutes at 30 million. `compact` slows down likewise. Provisioning from a snapshot is faster.

**Found by** [an independent check at 30 million facts](../results/thirty-million.md), twice. Neither repair was run to its end. It was not tried on release 0.3.0.

**Cause, by reading.** `private_merge` lets 20 tables and more pile up, and `index_privately` looks each fact up in all of them, on one thread. That was not profiled. Also, one lost small table throws the whole index away.

**Tried.** Nothing yet.

**Test.** None that is marked.
