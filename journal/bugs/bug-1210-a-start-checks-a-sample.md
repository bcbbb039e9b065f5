# Bug 1210: a start checks only a sample of the second copy

Status: fixed

Fixed. It was never released.

## What happened

To read less, [a start](../decisions/starts-and-questions.md) checked one random MiB of the second copy, and the rest after ten minutes. At 3 million facts the file has 60.
So a flipped bit, a restart and a wipe lost a revocation, where 0.1.0 kept it. An app that never runs for ten minutes needed 60 starts on average to find the bit.

The simulator found it with pieces of 1 KiB (seeds 5448 and 912000504). Its pieces were then given the usual size, which none of its copies reaches. That hid the fault from it, and left it in every real store.

## The fix

Each start checks all of the file again, a piece for each job, so that no commit waits for more. The sample and its search for the end of a batch are gone. The simulator has its pieces of 1 KiB back, and its judges are unchanged.

| option | why not |
| --- | --- |
| check at once, as 0.1.0 did | The first meeting shares a cold disk with 60 MiB of reads |
| the library always waits for two seconds | `maintain` would say that nothing is left while damage lies unread. A command, or an app with its own loop, would end without the check |
| a cursor on disk | It needs a note and two syncs at each start, and still takes 60 starts |
| **the library checks at once, and the daemon and the bindings put that off by one to two seconds** | chosen |

Those two finish the check if they are stopped first, and the daemon's status says `maintaining` until it has ended. A copy of one piece is not put off.
A piece now has 4 MiB. With 1, the check of 10,000 revocations took several jobs, and `ten_thousand_revocations_fit_and_a_start_reads_none_of_them` allows one.

## What it costs

Every start reads the 60 MiB, as in 0.1.0, only later. So the target of 16 MiB for a cold start can hold only up to the end of the first meeting, and the benchmark gives both figures.
A process that is killed within two seconds of each start, every time, never checks its copy. In 0.1.0 that window was the time of the read alone.

## Tests that changed

| old name | new name | what differs |
| --- | --- | --- |
| `a_start_reads_one_piece_of_the_copy_and_many_starts_mend_damage_in_any` | `one_short_run_mends_damage_in_any_piece_of_the_copy` | The scene and the damaged bytes are the same. One run must mend each, where 300 were allowed: a plain one, one of two seconds, one that is stopped at once, and an audit. The bound on reads now holds while the check is put off |
