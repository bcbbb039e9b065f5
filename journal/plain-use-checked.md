# An independent check of plain use

It covered the meeting's changes of rule, the daemon, and [what people type and save](typed-and-saved.md). All ran as real programs on loopback, but for the two thieves with many keys, which ran in the library's tests.

## What broke

| | |
| --- | --- |
| a slow carrier in a crowd was cut unheard | [bug 1040](bugs/bug-1040-a-crowd-cuts-a-slow-carrier.md) |
| a thief passed its room for orphans | [bug 1041](bugs/bug-1041-each-revoked-deputy-is-a-new-room.md) |
| after 65 revocations in a row, a carrier's urgent code lacked the last | [bug 763](bugs/bug-763-an-import-turns-the-latest-into-the-oldest.md) |
| a ticket in `_italics_`, or right before `--`, was called damaged | Both marks are letters of Base64, so no end was looked for there. The last end with a right checksum now counts, since a signer could make an earlier one right |
| a cell in a column with no name was dropped in silence | Such a column is now named among those that are not read |

## What held

- **Release 0.1.0** had complete meetings in each role, as root and as admin, and both sides then answered. Two devices without the members' secret met in all 12 pairings of release, role and who knows whom.
- **No secret.** The README's lines work. Four folders of 0.1.0 that had only a snapshot refused after the upgrade, with the true reason. One welcome and a meeting cured each of the two that then met its holder, and the secret outlasted a kill. A Python app that joined by invitation answered after one meeting with a sponsor of either release, and again after it was reopened.
- **Bug 314.** A cut-off carrier of either release handed over the revocation of an unknown key, in each role.
- **Bug 54.** A deputy signed more than its team's allowance, and its admin's next enrollment still crossed.
- **The daemon.** Beside 1,500 clients of the API that stalled or never read, a revocation crossed, and SIGTERM ended it. It outlived SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2 and SIGXFSZ. Pages of 1 and of 7 added up to the lists of devices and revocations.
- **Dead keys that enroll each other** in a ring end both walks (`one_beside_dead_keys_that_enroll_each_other`).
- About 30 forms each of tickets, settings and sheets, and about 10 each of addresses and folders, were read rightly or refused, but for those on this page.

Bugs 178 and 685 were only read, and their tests run.

## What is left

- A second ticket that has lost its `meetsync-KIND:` is taken for words around the first, and passed over. `import` names the keys that it has revoked.
- Words such as "the meetsync-bundle:" before a ticket count as a second one, so the text is refused.
- A heading that is misspelt, such as `teams`, is a column of the organisation's own. It is named as not read, and the rows are signed without it.
- `18446744073709551615s 1000000000ns` made `humantime` panic, and is now refused. SIGALRM and SIGIO end the daemon, as they end any program.
