# The older cases of failing disks, counted

A review of the known bugs at release 0.3.0 listed these cases, some of them on no list of known issues. The last column has the attempts and the tests.

| case | outcome | where |
| --- | --- | --- |
| A rescue after a restore lists a removed member | fixed | [12850](../bugs/bug-12850-a-rescue-after-a-restore-lists-a-removed-member.md) |
| `--even-if-stale` edits over a lost removal | fixed | [12851](../bugs/bug-12851-even-if-stale-edits-over-a-lost-removal.md) |
| A second folder that makes no file misses a removal | fixed | [11215](../bugs/bug-11215-a-second-folder-that-makes-no-file.md) |
| A needless alarm before catching up | fixed. The judge of the other seed is left | [12853](../bugs/bug-12853-a-needless-alarm-before-catching-up.md), [9902](../bugs/bug-9902-an-alarm-after-a-damaged-manifest.md) |
| Panics without a thread | fixed | [11900](../bugs/bug-11900-a-request-panics-without-a-thread.md), [11901](../bugs/bug-11901-an-audit-panics-without-a-thread.md) |
| A witness vouches beyond 64 rosters or full subtrees | ended earlier | [11107](../bugs/bug-11107-a-witness-vouches-beyond-64-rosters.md) |
| A gate on 0.2.0 ignores that warning | not so with the released program, and now tested | [4100](../bugs/bug-4100-a-witness-lacks-a-roster.md) |
| A restart forgets revocations after an upgrade on a tight disk | ended earlier, and now tested | [2012](../bugs/bug-2012-the-home-uses-up-the-room.md) |
| The list of awaited revocations is lost | narrowed earlier | [11913](../bugs/bug-11913-awaited-revocations-are-lost-with-their-list.md), [12450](../bugs/bug-12450-a-lost-list-misses-a-subtree-that-has-room.md) |
| Long jobs start over | narrowed by one of five | [55](../bugs/bug-55-a-repair-starts-over.md) |
| A read-only second folder, and then a wipe | argued to be forced, with no second reader yet | [12852](../bugs/bug-12852-a-read-only-second-folder.md) |
| A full region does not look full to phones that meet only each other | limit B where no phone has heard, and otherwise open as bug 12906 | below |
| An enrollment crosses without its revocation | left after a second attempt | [772](../bugs/bug-772-an-enrollment-crosses-alone.md) |
| No whole witness is left | left after an attempt | [2603](../bugs/bug-2603-no-witness-is-left.md) |
| An app that can write nothing is killed | left. The proposed fix was built already | [1522](../bugs/bug-1522-an-orderly-stop-left-an-outdated-note.md) |
| A planned flip hides a revocation in an old log | left, and now has a marked test | [12854](../bugs/bug-12854-a-hidden-revocation-before-the-rewrite.md) |
| Four cases of data from 0.1.0 or earlier | left. Their files have the attempts | [284](../bugs/bug-284-confirmed-by-its-thief-before-the-upgrade.md), [330](../bugs/bug-330-a-carrier-strips-a-snapshots-orphans.md), [31](../bugs/bug-31-a-removal-made-while-apart.md), [1030](../bugs/bug-1030-removals-that-the-last-release-signed.md) |

## Phones that meet only each other

The review asked what this does to answers. This is by reading, and has no test.

A full region stops answers because a removal there may have found no room. A phone that has declined such a roster awaits it. A phone that has met a full witness does not count that witness for the region's teams, and remembers the report of a key at or above the region.

What is left is phones that have neither been offered the removal nor met such a key. They hold the same facts, and send each other the same bytes, as if the region had room and the removal had not reached them yet. So their yes rests on witnesses that have not heard, which is limit B. If they took any peer's word that a region is full, one stolen phone could stop the answers about every region.
