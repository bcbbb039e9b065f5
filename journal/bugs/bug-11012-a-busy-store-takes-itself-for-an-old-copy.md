# Bug 11012: beside a failing second disk, a busy store believed that it had lost facts

Status: fixed.

**Found by** `nothing_that_was_told_is_lost_to_a_power_cut_and_one_file`, which failed once on a loaded machine. Its part with errors on the second disk, repeated with a trace, showed the cause three times in 115 rounds. The store was whole, but stopped counting as caught up, and answered nothing until it had met a witness.

**Cause.** A record of the write-ahead log says how long the store's log was when it was written, and a shorter log means a loss. `apply` took its view of the store before it read the records. A record that another thread wrote in between knew of a longer log than that view. It is the mistake of [bug 11000](bug-11000-a-question-overlaps-a-removal.md) the other way round.

**Fix.** The records are compared with a view that is taken after them.

**Test.** That test, which shows it only by chance. After the fix, 300 rounds of that part passed.
