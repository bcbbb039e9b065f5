# Bug 10903: a wipe before the first commit stopped the answers about teams

Status: fixed.

**Found by** [repeated runs](../checks/repeating-the-real-run.md) of the history checker. A device had just made its second folder, and its store was wiped before any commit. It then refused about all teams for one period, as `facts_missed`, although it had never held a roster.

**Cause.** The file with the names of rosters stayed empty until the first commit. Once the folder has other files, an empty one counts as lost.

**Fix.** A start writes the file's summary if the file is still empty after the store's rosters have been named.

**Test.** `a_wipe_before_the_first_commit_beside_a_new_second_folder_opens_no_gap`.
