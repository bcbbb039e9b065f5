# Bug 2712: `enroll-all` signs its rows without a misspelt column

Status: fixed

**Found by** [a check of plain use](../checks/plain-use-checked.md). **Fixed.**

A heading such as `teams` counted as the organisation's own. With `--yes`, each device was enrolled for good in the sponsor's scope and on no roster.

A heading that is one slip away from a column that the sheet lacks now stops the batch. `test_a_misspelt_column_signs_nothing`, in `honest_refusals/test_read_rightly.py`, shows it. The cost: an own column such as `score` must be renamed, unless the sheet has `scope` too.
