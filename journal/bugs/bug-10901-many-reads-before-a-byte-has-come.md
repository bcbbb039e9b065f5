# Bug 10901: a meeting made 1,253 reads before a byte had come

Status: open (cost). A device that holds a flood of revocations once made 1,253 reads while it opened a meeting, which is more than the simulator allows. It was seen only with caps far below their defaults. No answer was wrong.

**Found by** accident. The simulator draws each small cap from a stream that is named after the cap, so renaming seven caps gave every seed with small caps another story. The streams now keep their former names, which restores the stories that the tests pin.

**To repeat it,** run `meetsync-sim --seed 1270000690 --at-home` at commit `e0f8506d`. The check `Work` allows 1,024 reads for an opening, and 20 for each stored fact over a device's life.

**Where they go.** 1,249 of the reads choose and pack the leading revocations of the announcement (`recently_revoked` and the first `pack_more` in `opening/eager.rs`), and that count came up in several of the last openings. The tally takes 4, and the short sketch none. Why so many are needed was not traced, and there is no marked test.
