# A month's jobs, tried as a new user would

An independent check did these with the real program on loopback, having read only the README and the manual: a mass enrollment, leavers, a stolen tablet while its admin was away, a lost crate, a stolen admin and a rescue, a partner's staff, a file with age, peers that cannot be reached, and an audit. The network had about 15 devices. Each job could be finished. No answer was seen to be wrong, and nothing was signed beyond what a command's help says. The console was not tried.

## Stumbles

| what happened | outcome |
| --- | --- |
| `roster remove`, given eight digits, did not say whom it had taken off, nor that the leaver's key stays trusted | It says both |
| An admin who may not revoke a stolen key was told to "do it on" the stolen device first | It names only the keys above. A root is still named for itself |
| `accept` told a partner's guest to serve and meet, though a subkey gets no meeting | It points to `sign` |
| That guest's `status` says stale, and advises a welcome or a meeting, which cannot help | Not fixed. The field guide now says that it is always stale |
| The manual said that the peer which brought a revocation is listed as reached. A cut-off device lists that peer as yet to meet | The manual has the exception |
| `reach` takes one key, and not the sheet of a lost crate | Not fixed. The guide points to `status`, which lists the latest revocations |
| The admin who encrypted a file could not read it, since no roster listed her | The guide says so |
| A desk device that enrolls a guest without `--role subkey` is told to ask an admin | Not fixed. A hint would also lead members to make subkeys, which act as them |
| A sheet in Windows-1252 or `.xlsx` is refused | Left: the error says how to save it |
| After a rescue, the first meeting said "Now revoked" of a key that the device had already reported | Not fixed, and harmless |

Sheets with a byte order mark, semicolons, a `sep=` line, a title row, empty rows, no-break spaces or UTF-16 were read rightly. A peer that took the call and said nothing showed as a problem after 10 s, and a closed port and two mistyped addresses at once. Starting the missing daemon cleared its problem in 5 s.

## How long the calls take

Milliseconds, the median of five runs with a daemon and three without. **This is the development build, on a machine with a load of 40 to 110 on 32 cores,** so only large differences mean anything. The small store has under 100 facts. The large one has 3 million facts and 40,000 devices, and its team has about 16,000 rosters. With no daemon, `check` and `recipients` answer stale. The bindings were not timed.

| | small, daemon | small, none | large, daemon | large, API alone | large, none: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `check --team` | 9 | 66 | 13 | 0.2 | 2,056 | 57 |
| `verify` | 8 | | 21 | | | |
| `recipients` | 7 | 76 | 7 | 0.3 | 2,084 | 57 |
| `revoke` | 44 | 96 | 45 | | 2,081 | 69 |
| `revoke-all`, two keys | 46 | 92 | 56 | | 2,102 | 59 |
| `enroll --team` | 59 | 119 | 216 | | 2,085 | 251 |
| `roster remove` | 33 | 62 | 43 | | 2,045 | 69 |
| `reach` | 11 | 62 | 57 | 38 | 2,072 | 146 |
| `status` | 21 | 97 | 114 | | 2,054 | 207 |
| `roster history` | 9 | 86 | 701 | 24 for one page | 2,079 | 401 |
| `list devices --scope` | 8 | 69 | 14 | 1.4 | 2,052 | 58 |
| `list devices --search` | 13 | 95 | 591 | | 2,044 | 488 |
| `list teams` | 23 | 93 | 509 | | 2,051 | 384 |
| `list devices`, all | 11 | 45 | 5,151 | 2,851 (one run) | 3,088 | 2,382 |

**The worst gap was a sleep.** A daemon puts off the check of a large second copy by two seconds, so that its first meeting has the disk to itself. A command with no daemon ran the same code, and ends only after that check, so it waited those two seconds. It now checks at once, as it always did for a small copy. Keeping the delay and cutting it short at the command's end would spare `meet` the shared disk, but needs a second way to end the wait; that cost to `meet` was not measured.

An earlier pass of the last column, beside two test suites, was 2 to 5 times as slow. Three runs of `status` in turn then took 2.09, 2.25 and 2.09 s before, and 0.59, 0.70 and 0.54 s after. With four bytes of the large copy overwritten, one `status` still found the damage and wrote the copy again. No test guards the gain, since only a clock could see it.

Left alone: the list of all 40,000 devices costs 2.2 s of CPU, and `status` makes 57 calls for labels where one would do.
