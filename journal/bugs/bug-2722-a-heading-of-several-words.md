# Bug 2722: `enroll-all` passes over a column called "Team name"

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2712 caught only headings that are one slip away. With `--yes`, "Team name", `team_id` or "Team (optional)" still enrolled every device for good in the scope of its sponsor, and on no roster. A heading that has a lacking column as one of its words, also in the plural, now stops the batch too.

`test_nor_does_a_column_with_more_words_in_its_heading`, in `honest_refusals/test_read_rightly.py`, shows it. The cost: an own column such as "Team leader" must be renamed, unless the sheet has `team` too. Another word, such as "Unit", cannot be told from an own column, and is named as not read.
