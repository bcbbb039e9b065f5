# Bug 13355: a CSV list has a backslash before a quote in a label

Status: open (cost). In a list that is written with `--csv`, a quote in a label has a backslash before it. `--json` has the exact label.

**Found by** an independent check of the operator's tools.

The label `Tablet 10"` is `Tablet 10\"` in the cell. The file is valid CSV, so a spreadsheet shows the backslash, and `enroll-all` would sign it as part of a label, after showing it. `revoke-all` reads only the keys.

**Cause.** A cell has the label as it is escaped for a terminal.

**Why it is open.** It was weighed and not built. A label is hostile text, and a spreadsheet that splits at semicolons takes a quote after one for the start of a quoted cell. A label that ends in `;"` could then swallow the rows below it, and `;"=` could get round the guard against formulas. The backslash prevents both. A fix has to be tried in real spreadsheets, and none was at hand.

**Test.** `test_a_label_with_a_quote_comes_back_from_a_list` is marked.
