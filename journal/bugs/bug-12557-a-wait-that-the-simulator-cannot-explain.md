# Bug 12557: a wait about a key that the simulator cannot explain

Status: fixed in the judge. The product was right.

In 2 of 500 new seeds of the simulator, a device refused a question about a key as `fact_awaited`, and the judge found no cause for that.

**Found by** seeds 127000000 to 127000499, on the code that ended the work on speed. The two are 127000174 and 127000300. None of 200 seeds with `--partial` failed.

**Cause.** In both seeds the device had lost its list of awaited facts, and then awaits revocations in every subtree that may have been full ([bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md)). A debugger showed that rule at work in each. In the first the file was cut short. In the second its reads failed again and again at a start while other files could be read, which counts as damage. The judge had not been taught the rule.

**Fix.** The judge allows that refusal only after harm to that file, or a start on a disk that fails. The named key's subtree must have been raised, have declined a fact, or have used three quarters of its least allowance at some time. The device remembers that even once those facts are lost, as seed 277 of `--at-home` showed.

**Narrowed since** (`checks/lost_list.rs`). Any failure of the disk before any start used to set that excuse, for good. It now takes harm to the list, a failed read at the start, or a failed write of the device's only disk that maintenance has not had time to repeat. It ends once maintenance has seen the device confirmed and with room for one period, or when its only disk is wiped. `a_lost_list_of_awaited_facts_excuses_refusals_for_one_period_with_room` shows the end.

**Test.** `a_wait_after_a_damaged_list_has_a_cause` runs both seeds. The first no longer reaches the case, since the meetings' bytes have changed. The second fails with the old judge.
