# What people type and save

## The problem

Six small programs, written from what users of other systems report, all failed at `867e3b94`. Two were wrong answers ([810](../bugs/bug-810-a-capital-m-means-months.md), [811](../bugs/bug-811-an-open-quote-signs-the-later-rows.md)). The others gave false reasons: a pasted ticket was "File name too long", a sheet with semicolons had no column `request`, an exFAT card told its owner to run as the owner, and after one `sudo meetsync import` the daemon blamed the disk.

Each came from a lenient library or a guess. Each kind now has one reader, which accepts what has only one meaning and names the cause otherwise.

## The options

| kind | chosen | not chosen |
| --- | --- | --- |
| times | `humantime`, less the two forms that it misreads | To read `M` as minutes would change the meaning of an existing file in silence. A grammar of our own would drop forms that work |
| bytes to text | one call of `encoding_rs`, which honours a byte order mark | Guessing a code page: a wrong guess would sign a wrong label for good. A sheet that is not UTF-8 is refused |
| tickets | Pass over whatever cannot be in a ticket, and let its CRC show where it ends | A list of known marks grows by one for each program. To cut at the first space fails on wrapped lines. Checking each possible end afresh is quadratic, so the CRC runs on |
| two tickets in one text | refused | Taking the first would drop a revocation in silence, as in [bug 752](../bugs/bug-752-import-drops-the-bundles-after-the-first.md) |
| a sheet's separator | the one of three under which a row has the cell `request` | Counting commas against semicolons failed on `Model, size` |
| a sheet's quotes | each cell is held against its source | Refusing line breaks alone misses an open quote in a column that is not read, and `"Big" tablet`, which lost its quotes |
| short rows | refused | Padding them would hide cells that have shifted into the wrong column |
| root in a user's folder | refused, by the owner of `secret.key` | Dropping to the owner defeats the reason for `sudo`, which is to read a stick. Changing each new file's owner needs every writer to know. The folder's own owner is the wrong test: root may have founded a device in a user's empty folder |

## What was tried

A sheet was saved again in 46 ways. 35 gave the same enrollments, 6 had been changed on purpose and were read as changed, and 4 were refused with their cause. The last had a no-break space inside a label, which stays there, since a label is never normalised.

## What is left

- A quote that is opened in a column of the organisation's own and closed rows later by an inch mark is valid CSV. Those rows' requests are then listed as "not in the sheet".
- An editor that turns `--` into a dash has destroyed the ticket, which is reported as damaged.

## Every file in a device's folder

| name | mode | what it is |
| --- | --- | --- |
| `.` | 0700 | set again whenever the folder is opened |
| `secret.key` | 0600 | the key, [in OpenSSH's format](../../docs/keys.md#keys-at-rest), and in a last line that begins with `#` the request that it has made, with its [trail](../../docs/keys.md#fresh-keys). If others may read a secret one, it is refused |
| `credentials` | 0600 | the [members' secret](../../docs/protocol.md#the-members-secret), the charter, and the enrollments down to this key. It is rewritten whenever the device gets a better live chain. If it is lost, `join` refuses too, until you put a copy back or `accept` a welcome |
| `config.toml` | 0600 | the settings, with comments. Read at each start; it may be missing. A mistake in it stops `serve`. Other commands warn, and pass over that line |
| `names.toml` | 0600 | the nicknames; it may be missing |
| `retired-KEY.key`, `request` | 0600 | an old secret and the last request, if release 0.1.0 has left them. `status` lists each secret, and `key --erase` removes it. To go back to it instead, stop the daemon and rename it to `secret.key` |
| `importing` | 0600 | the parts that an `import` which did not end has stored. Run again, it passes over them, unless the store has lost anything since |
| `store.new/` | | the store that `provision` is building. If that is killed, the next start removes it |
| `fresh` | 0600 | a file that holds its own inode number, from when the key is made until it has a store. Without it, or if it is a copy, a new store counts as a wiped one |
| `later-KEY` | 0600 | an empty file, from when a device that has not caught up takes a new key until its next start. With it, a store that was new still counts as new |
| `store/` | 0700 | the facts, and one file of the [home](../../docs/architecture.md#the-revocation-write-ahead-log), of 10 MiB. With `metered_peers`, also a note of what they have used |
| `store.revocations/` | 0700 | a second copy of every revocation, about 215 bytes each, and the other file of the home. Also a copy of the list of awaited facts |
| `api.sock` | 0600 | the local API, while the daemon runs. A socket's path holds about 100 bytes; on Linux the commands manage deeper folders too |
| `lock` | 0600 | held with `flock` by the one process that has the store open |
| `keys.lock`, `names.lock` | 0600 | held while a command changes the keys, or the nicknames |
| `earlier-…/` | | a store that `found` came upon without its credentials, and moved aside |
