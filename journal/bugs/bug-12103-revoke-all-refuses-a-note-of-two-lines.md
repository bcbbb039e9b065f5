# Bug 12103: `revoke-all` refused the program's own list with a note of two lines

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0. It was bred by the fix of [bug 11407](bug-11407-a-second-column-of-keys.md).

A column of notes was added to `list devices --csv`. For a note of two lines, the command refused, and advised giving the sponsor's key a row of its own.

**Cause.** One cell's line break ended the exemption of all its row's cells.

**Fix.** It ends only that of the cell and of the later ones, which stray quotes can have moved from another row. For the columns that `list` writes, the advice is to take the line break out.

**Cost.** Such a note is still refused if its column stands before `sponsor`.

**Tests.** The first two in `nothing_unasked/test_revoke_all_accounts.py`.
