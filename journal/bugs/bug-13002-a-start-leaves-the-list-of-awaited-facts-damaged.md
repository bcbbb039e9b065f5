# Bug 13002: a start does not mend one copy of the list of awaited facts

Status: fixed.

**Found by** repeating `test_the_promises_hold` at a load of about 110. A device refused a coordinator's key as `fact_awaited`, and named a root.

**How it showed.** A bit was flipped in the second folder's list of awaited facts. The device started, and finished its maintenance. Then its store was wiped. The next start found no readable copy of the list, and so awaited the revocation of any key and refused about all teams. No answer was wrong. Had the second folder's copy been deleted or old instead, the wipe would have ended those waits unnoticed, but for the rosters that the second folder names elsewhere.

**Cause.** A start united the two copies, but wrote them again only when the list next changed. While a subtree stays full, it may not change for a long time.

**Fix.** If one copy is damaged, missing or different, the start's maintenance writes both. The gap's files already had that rule.

**Cost.** One write of the list to each folder after such a start. No refusal.

**Test.** `a_start_mends_the_second_folders_list_of_awaited_facts_so_that_a_later_wipe_stops_no_other_team`.
