# Bug 12854: a planned flip hides a revocation until an old log is rewritten

Status: open (old data). In a log from before release 0.1.0, a flip of the one bit that a thief has planned for can hide later records, until a start finds room to rewrite the log.

**Found by** reading. [Bug 8](bug-08-planted-records.md) admitted it in its last line, and it was on no list.

It needs a store of format 12 or 13, which no release has written, a disk with no room for the rewrite, and that very flip. It also needs a thief who can sign every record that it plants, and nobody has shown that such facts can be made. The test stages the result directly.

**Attempts.** The file of bug 8 has one, with numbers: a search inside each old record that takes what it finds for damage lets any thief send a sound store into a repair. The rewrite takes such records along instead. To put them in force without a rewrite, the conversion would have to append them to the log of a disk that is short of room. That was not built.

**Test.** `a_hidden_revocation_counts_before_the_log_is_rewritten` is marked.
