# An independent check of the fixes for failing and full disks

It tried to break the fixes of bugs 69, 85, 990, 991, 1760, 1801, 2012, 2073 and 2102 on real daemons. It reran the first case of bug 2026, and only read the fixes of bugs 87, 88, 2101 and 2103, and that of `compact` within the reserve.

It found bugs [2151](../bugs/bug-2151-a-power-cut-counted-as-damage.md) and [2152](../bugs/bug-2152-a-dip-into-the-reserve-lasts.md). These showed nothing:

| cases | |
| --- | --- |
| 168 | One or three reads fail in a start, with a torn log, or a cut one behind an old head. The second sweep ran out of time after the 49th read |
| 12 | A kill in a commit, a start on a disk that takes no write, a revocation, and a cure |
| 10 | First and second revocations on a full disk, a lost file, kills, and then room |
| 8 | A failed write in an import, and a second try |
| 21 | `provision` of a linked store, killed at every fifth sync |

## Changed tests

- **`NoFalseDamage`, for the manifest:** right. An unreadable manifest is harm, like a sector of the log. The old judge passed only because such a device did not start.
- **The same, for `acknowledged`:** some excuse is needed, but this one was too wide. One bad sector there excused any report of damage for good. It now excuses only the one that it explains: a log that ends in part of a commit, beside a lost copy of the head.
- **`what_such_a_start_holds_outlasts_a_power_cut`:** as strict. The starts that now count as holding nothing are those that used to fail. By reading, the rejected fix still fails it, since that device was not halted. Some start must still hold all ten facts.

## Leads, from reading

- `read_note` still takes a failed read for no note: the seals' sources and first chain, and the awaited list. So does `files::is_copy`. An unreadable note of bad sectors counts as empty.
- `shut_down` may now call the key store, and waits for it. An app whose key store needs the calling thread would hang.
- After an error of the disk, `import` goes on with revocations, but not with notices.
