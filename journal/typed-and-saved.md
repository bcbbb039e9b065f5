# What people type and save

## The problem

Six small programs, written from what users of other systems report, all failed at `867e3b94`. Two were wrong answers ([810](bugs/bug-810-a-capital-m-means-months.md), [811](bugs/bug-811-an-open-quote-signs-the-later-rows.md)). The others gave false reasons: a pasted ticket was "File name too long", a sheet with semicolons had no column `request`, an exFAT card told its owner to run as the owner, and after one `sudo meetsync import` the daemon blamed the disk.

Each came from a lenient library or a guess. Each kind now has one reader, which accepts what has only one meaning and names the cause otherwise.

## The options

| kind | chosen | not chosen |
| --- | --- | --- |
| times | `humantime`, less the two forms that it misreads | To read `M` as minutes would change the meaning of an existing file in silence. A grammar of our own would drop forms that work |
| bytes to text | one call of `encoding_rs`, which honours a byte order mark | Guessing a code page: a wrong guess would sign a wrong label for good. A sheet that is not UTF-8 is refused |
| tickets | Pass over whatever cannot be in a ticket, and let its CRC show where it ends | A list of known marks grows by one for each program. To cut at the first space fails on wrapped lines. Checking each possible end afresh is quadratic, so the CRC runs on |
| two tickets in one text | refused | Taking the first would drop a revocation in silence, as in [bug 752](bugs/bug-752-import-drops-the-bundles-after-the-first.md) |
| a sheet's separator | the one of three under which a row has the cell `request` | Counting commas against semicolons failed on `Model, size` |
| a sheet's quotes | each cell is held against its source | Refusing line breaks alone misses an open quote in a column that is not read, and `"Big" tablet`, which lost its quotes |
| short rows | refused | Padding them would hide cells that have shifted into the wrong column |
| root in a user's folder | refused, by the owner of `secret.key` | Dropping to the owner defeats the reason for `sudo`, which is to read a stick. Changing each new file's owner needs every writer to know. The folder's own owner is the wrong test: root may have founded a device in a user's empty folder |

## What was tried

A sheet was saved again in 46 ways. 35 gave the same enrollments, 6 had been changed on purpose and were read as changed, and 4 were refused with their cause. The last had a no-break space inside a label, which stays there, since a label is never normalised.

## What is left

- A quote that is opened in a column of the organisation's own and closed rows later by an inch mark is valid CSV. Those rows' requests are then listed as "not in the sheet".
- An editor that turns `--` into a dash has destroyed the ticket, which is reported as damaged.
