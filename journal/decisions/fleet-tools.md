# Labels, lists and batches

## The problem

A coordinator saw 14 rows of hex and had to revoke one for good. There was no batch enrollment, and no list.

## Labels

**No index.** A search reads the enrollments of admins and devices from the roots down, and skips the subkeys, which are nearly all of a store. An index would be quicker, but would fix Unicode's tables in the store's format.
A sponsor gets 1,024 enrollments a turn, and fallen admins come last, so that a thief's do not crowd out the others. After 200,000 the list says that it is not complete.

**A label never picks a key.** The alternative was to accept a label that only one key has. But cut-off keys do not travel, so on some devices the only "Ana Pérez" is the thief's, and `roster add` would let it in. A label lists keys, and a person gives the digits.

**Look-alikes** are compared by the skeleton of UTS #39, from the crate `unicode-security`. Refusing them at signing would not bind a thief. Warning of all equal labels would mark every team's "Tablet 3", so only those in one scope are marked.

## Batches

**Rosters are signed before enrollments.** In the other order, a second run that finds an enrolled key in no roster cannot tell a crash from an admin who has dropped it, and would put it back.
In this order it only ever enrolls unknown keys. A roster that lists a key not yet enrolled grants nothing.

40,000 requests in 2,500 teams, on three shared cores, in the tests' build and with no daemon (`forty_thousand` in `cli/batches.rs`; one run):

| dry run | run | second run | `list devices` | `list teams` | a search |
| --- | --- | --- | --- | --- | --- |
| 3.9 s | 13.7 s | 8.4 s | 2.7 s | 0.2 s | 0.6 s |

In a store of 3 million facts with 40,028 admins and devices, `list devices` took 2.4 s, and a search that read them all 0.3 s. For a coordinator with 1,600 devices and 80,062 subkeys, the usual preview stops short after 2.5 s,
so `handover status` reads 50 times as far: it was exact in 4.6 s.

## The details of labels and batches

- Characters that are invisible, act on a terminal, turn the text around or resemble the closing quote are shown as escapes. In CSV, a `'` goes before what a spreadsheet would run as a formula.
- `list devices --search` and the console ignore case, accents, spaces and punctuation, and also find the look-alikes of [UTS #39](https://www.unicode.org/reports/tr39/). So an imitation is listed beside the original.
- A word that mixes scripts gets a warning. So do labels that look the same, of trusted keys in one scope and one list. Unicode's table of look-alikes is not complete: compare the digits.

`enroll-all` takes a folder of requests, as text files or images, and a CSV file with commas, semicolons or tabs, in UTF-8 or in UTF-16 with a byte order mark. One row names the columns, and only rows of one cell, such as a title, may stand above it. Other columns are passed over. Each row needs a cell for every column.

A mistake in the sheet stops everything before anything is signed. A row whose request is missing, bad, a rescue, or of a key that is known on other terms is left out, and the rest go on. A file that no row names is never enrolled.
Each team gets one roster: the one in force, and the new keys. Running it again enrolls only the keys that are still unknown, so it finishes a run that was cut short, and never puts back a key that was dropped or revoked since. It also leaves out a key that any admin who is still trusted has listed in that team, if the roster in force lacks it.
