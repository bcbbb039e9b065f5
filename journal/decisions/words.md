# The field's words

**The problem.** A new user called the known issues and the page on catching up unintelligible. The code and the manual spoke of orphans, marks, the home, seals, remnants, cards and words, and two unrelated things were called `doubts` and `doubted`.

**What was done.** One script renamed identifiers and 73 files, by tokens, and left strings alone. So file names on disk, key derivations, the API and the program's messages are as they were. [The older words](../older-words.md) has the table. About 2,000 comments and all pages of the manual were then reworded, the protocol's page only in part.

| option | why not |
| --- | --- |
| Rename what users see too | Every script and store would need an alias or a migration |
| Rename one folder at a time | Most of these names cross folders, and other work was landing in them |

**What we guessed wrong.**

- **That a renaming cannot change the simulator.** It draws each small cap from a stream that is named after the cap. So every seed with small caps told another story, and [one pinned seed failed](../bugs/bug-10901-many-reads-before-a-byte-has-come.md). With the streams' names kept, 150 seeds have the same fingerprint before and after.
- That rewording a page breaks no test. One test reads a phrase of the field guide.
- That "home" and "word" each had one meaning. The script renamed a test's folder and a few functions wrongly, which a reading found. Not every new name was read.

**Did it work?** [A model that had not seen the project](../checks/a-newcomer-reads-the-manual.md) could not follow 58 of about 700 sentences in the rewritten README and four pages. Those were reworded, and nobody has read them since. The program's own messages still say "second word" and "more may fall".

**The size of the shipped crates,** in lines of `src/` with unit tests. This round's new designs added far more than its deletions saved.

| crate | release 0.2.0 | release 0.3.0 |
| --- | --- | --- |
| `meetsync` | 66,940 | 81,656 |
| `meetsync-admin` | 4,819 | 5,138 |
| `meetsync-cli` | 18,802 | 21,697 |
| `meetsync-ffi` | 3,735 | 4,055 |
| `meetsync-tls` | 368 | 499 |
