# An admin's day in an app

## The problem

The admins carry phones, but the bindings could only sign. Going through the field guide call by call showed what was missing: lists, search, who a key is, a team's page, which teams are answered for, a revocation's preview and reach,
who is cut off, the roster after a rescue, and the audit. `explain` was there. Most of the rest lived in the daemon's HTTP routes.

## Options

| option | why, or why not |
| --- | --- |
| Write it again in the bindings | The one such copy, `printable_label`, had already drifted ([bug 1490](../bugs/bug-1490-an-apps-label-hides-things.md)) |
| Link the program's crate into the bindings | A phone would link an HTTP server, TLS and D-Bus |
| **Move it to `meetsync-admin`** | Chosen. A route and a call of the bindings are each a line or two, and `openapi.json` only gained descriptions |

Left to the program: enrolling from a spreadsheet, bundles of everything (an app has snapshots), and the fleet's survey.

## Speed

Through Python, on a store of 3 million facts and 40,028 admins and devices; a release build without LTO, on four cores of a busy machine. Most are medians of three, and runs differ by a third.

| call | at first | now |
| --- | --- | --- |
| `is_trusted`, `is_allowed`; `verdict`; `explain` | 21; 45; 138 µs | |
| an idle meeting, in packets of 185 bytes | 3.8 ms | |
| a meeting that brings 20,000 facts, in such packets, with both sides in one interpreter | 2.8 s | |
| `team_view`, a team's devices, `cut_off`, `successor_roster` | under 1 ms | |
| 100 teams; `coverage` | 4; 16 ms | |
| the first 50 devices of the network | 139 to 174 ms | **1.8 ms** |
| the first 1,000 | 177 ms | **32 ms** |
| all of them, in 41 pages | 8.3 to 9.7 s | **1.7 s** |
| all of them in one page | 1.1 to 1.5 s | 1.7 s |
| `search` | 135 to 160 ms | |
| the preview of a device; of a team's admin | 0.8; 19 ms | |
| the preview of a coordinator, which stops at 40,000 facts | 1.1 s | **0.6 s** |

That world has no labels and no revoked admin or device, so `reach` and `list_revocations` had nothing to read. A search among 10,000 labelled devices took 50 to 75 ms.

**Pages.** Each read every enrollment and sorted them. But the list is sorted by scope, and an admin enrolls only within its own. So the walk now leaves out the admins whose scopes end before the cursor, or begin after the page is full.
A key with several enrollments must still be listed once, although its first may lie in a part that was left out. So each candidate's own enrollments are looked up, which is what the single large page pays.

**The preview.** The profile was flat, and nearly all lookups in the index. Asking once for each sponsor whether it stays trusted, and not once for each of its subkeys, gave 1,120 to 970 ms. Taking a key with one enrollment as falling, without asking the rules again, then gave 560 to 660 ms.

**Search** stays as it is, at 3 to 4 µs for each record read. Less needs an index of labels, and so Unicode's changing tables in the store's format.
