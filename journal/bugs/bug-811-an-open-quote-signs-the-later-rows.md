# Bug 811: an unclosed quote signed a sheet's later rows into a label

Status: fixed

**Found by:** a search through what users of other systems have reported.

The `csv` crate reads an open quote to the end of the file. The later rows became part of one label, which cannot be changed, their devices were not enrolled, and the exit code was 0.

Each cell is now held against the text that it came from, and a line break in a column that is read is a mistake. See [what people type](../decisions/typed-and-saved.md). The test is `Sheets` in `test_typed_and_saved.py`.
