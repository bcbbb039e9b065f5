# Bug 4524: the lab saw one violation on a machine that had rejoined

Status: fixed

**Found by** CI at `9ac52794`, on a busy machine. **Fixed.** It was the lab's own mistake.

`a_machine_that_dies_rejoins_and_one_that_stays_dead_stops_nobody` failed once, and `fleet play` printed only a count. Sixty repeats passed. Once it printed each violation, 6 of 42 runs on a busy disk failed, all with "died unprovoked".

A killed lab's watchdog ends its nodes only afterwards. The lab that rejoined could start a node while the former process still had the folder, and `serve` rightly refused with `in_use`.

A machine that rejoins now waits until its nodes' folders are free. Test: `a_machine_waits_for_the_last_processes_of_its_former_life`, which failed before. The fleet's test is unchanged. It costs the product nothing.

An independent check read the change. It touches no judge, and a folder that stays locked still fails the run.
