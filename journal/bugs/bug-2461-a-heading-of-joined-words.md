# Bug 2461: `enroll-all` passes over a column called "TeamName"

Status: fixed

**Found by** an independent check [of two corrections](../checks/corrections-of-the-briefing-checked.md). **Fixed.** No fix bred it: release 0.2.0 has it, and the fix of [bug 2722](bug-2722-a-heading-of-several-words.md) left it.

With `--yes`, a sheet with "TeamName" or "teamID" still enrolls every device in the scope of its sponsor instead of its team's.

**Cause.** `misspelt` gets the headings in lower case, and splits words only at what is no letter.

**Simplest fix.** Also split where a capital follows a small letter.

`test_nor_if_the_words_are_joined`, in `honest_refusals/test_read_rightly.py`, shows it, and has a control.

## How it ended

A heading that contains a missing column's name anywhere stops the sheet, which also covers `teamname`. `key` counts only at the end of a word. The cost is that a heading such as `Steam` must be renamed in a sheet with no `team`.
