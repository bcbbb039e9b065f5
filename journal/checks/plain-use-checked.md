# An independent check of plain use

It covered the meeting's changes of rule, the daemon, and [what people type and save](../decisions/typed-and-saved.md). All ran as real programs on loopback, but for the two thieves with many keys, which ran in the library's tests.

## What broke

| | |
| --- | --- |
| a slow carrier in a crowd was cut unheard | [bug 1040](../bugs/bug-1040-a-crowd-cuts-a-slow-carrier.md) |
| a thief passed its room for orphans | [bug 1041](../bugs/bug-1041-each-revoked-deputy-is-a-new-room.md) |
| after 65 revocations in a row, a carrier's urgent code lacked the last | [bug 763](../bugs/bug-763-an-import-turns-the-latest-into-the-oldest.md) |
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

## The checks' own fixes

A later independent check read every change to the product from the pacing of probes to the flag for a repeated addition. It found no wrong yes, loss or lasting refusal, and changed nothing.

| run as real programs | what held |
| --- | --- |
| the lobby (bug 1040), behind 300 connections that were silent, said one byte, or only began to ask for the secret | Callers of both releases, with and without the secret, had complete meetings within 1.1 s. A carrier of either was heard although it spoke in five pieces and left. No descriptor stayed open |
| listing in pieces (bug 299), with 10,000 orphans and the fall just before the meeting | Complete at the first try, and an unknown key's revocation crossed each way, in six pairings of release, role and who knew of the fall |
| paced probes, at 12 KB/s, beside a thief's 7,000 revocations and a backlog of 3,000 | Three older honest revocations crossed within 0.4 s in all eight pairings, as between two of 0.1.0. So this shows no harm, and may not have reached the pacing |
| the home's two labels and the second copy (bugs 871 and 872): 24 kills, 9 of them in a call, each followed in turn by nothing, a wiped store, a flipped bit in a label, or a lost second copy | All 4,590 acknowledged revocations were in force. No read failed, so the append that reads nothing was only read. The same held for 3,998 after the fixes of bugs 875 to 877 |
| `enroll` repeated, after up to 12 moves under either release | It signed nothing more |
| `key --erase --yes`, with a daemon, and with a damaged or wiped store | It erased a device's old key, and kept an admin's after a wipe |
| `join --keep-key` with its trail, to a sponsor of either release | It was refused without `--even-if-known`, and enrolled with it |
| `roster add` repeated, around another admin's removal | No flag after a removal that both had heard of, and a flag after one that the adder had not |

**Only read:** the room for a refused peer's revocations (bug 1041), the spelling of members in a full subtree, starts on a disk that takes no write, bad sectors of the second copy, bugs 870 and 874 to 877, the roster edits of bugs 1011 and 1012, the API's refusal of a revoked requester, the warning that a deputy is behind, and the slips in tickets, sheets and dates.

**Left, and small:**

- The late copy's fix (bug 1030) reads all of a team's rosters, with no cap but their signers' allowances, and `status` runs it. After a stolen leaver's 40,000 rosters, `status` took 0.25 s on the team admin's device in the test build, where it took 0.01 s.
- When `enroll` is repeated to pass on a trail that was missing, it says "Already signed" and signs a second enrollment, without the label. The first one's label still shows.
- A meeting now retries the revocations that the store did not take only if the last of them works (bug 877). Behind a bad sector under that one, the others wait for maintenance. This was only read.
- A time with a number of 11 digits, such as `99999999999s`, is now refused, also in the settings.
