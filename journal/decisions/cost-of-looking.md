# What looking costs

## The problem

An independent check found that at 3 million facts `GET /v1/revocations` took 6 s, and that `status` took 8 s once teams had a roster by a second signer. Nobody had timed the requests on such a store, so we timed them all.

## The table

The lab's world of 3 million facts, 40,000 devices and 2,500 teams. One root signed a further roster for every team and another for every fifth, and 375 devices were revoked. Release builds, on a store in memory.
Each figure is one run on a busy machine, so the bytes that the daemon read say more than the times. "Before" is `867e3b94`.

| request | before, ms | MB read | now, ms | MB read | |
| --- | --- | --- | --- | --- | --- |
| `status`, `metrics`, `conflicts?unsettled=true` | 7,900 to 9,000 | 5,600 | 1 | 0.02 | by the rewritten flags of rosters |
| `revocations` | 9,400 | 1,400 | 13 | 1.9 | below |
| the same, for one team; a page of 100 | 8,100; none | 1,400 | 9; 3 | 1.5; 0.4 | |
| `later-keys` | 3,200 | 3,500 | 1 | 0.001 | below |
| `devices` | 1,060 | 270 | 1,240 | 270 | it returns 10 MB |
| the same, for one team; a page of 100 | 10; none | 0.2 | 7; 175 | 0.2; 36 | |
| `search`, `devices?text=` | 175 to 200 | 37 to 40 | 130 to 170 | 34 to 40 | labels have no index |
| `teams`; a page of 100 | 200; none | 130 | 150; 6 | 130; 5 | it returns 3 MB |
| `export/orphans`, the first time | 1,300 | 71 | 840 | 70 | it returns 1.5 MB |
| `revocation-preview` of a device; an admin; a region's | 2; 15; 1,330 | 0.3; 3.6; 300 | 4; 18; 1,220 | 0.3; 3.5; 300 | by what would fall, and capped |
| `handover/progress` of an admin; a region's | 12; 2,700 | 3; 550 | 16; 1,900 | 3; 550 | the same |
| `handover/takeover` of an admin | 200 | 185 | 130 | 135 | all the leaver's rosters |
| `reach`, `urgent-export`, a part of `export` | 30 to 60 | 4 to 9 | 30 to 40 | 3 to 8 | |
| `trusted`, `allowed`, `roster`, `access`, `explain`, `team`, `coverage`, `conflicts`, `credentials`, `welcome`, `keys`, `earlier-keys`, `successor-roster`, `revocation-plan`, `revocations-for-later`, `summaries`, `unenrolled`, `arrivals`, `activity`, `meetings`, `peers`, `names`, `challenges`, `bundles/start`, `openapi.json`, signing a roster | up to 12 | up to 2 | up to 9 | up to 2 | |

| command | before, ms | now, ms |
| --- | --- | --- |
| `status` | 9,800 | 150 |
| `meet`, with nothing to swap. It asks for the status twice | 18,000 | 140 |
| `enroll` | 7,500 | 180 |
| `revoke` of a device | 10,800 | 17 |
| `revoke`, up to its question: of an admin; a region's | 8,700; 7,700 | 120; 1,190 |
| `datagram make` | 3,300 | 12 |
| `list revocations`; `list teams`; `list devices` | 8,900; 230; 1,470 | 27; 200; 1,300 |
| `export --urgent` | 52 | 51 |
| `check`, `explain`, `roster show`, `handover status`, `welcome`, `name` | up to 36 | up to 23 |
| `roster sign`, `allowance raise` | not timed | 10 |

Several commands read some 70 MB when they are the first after a change to need the offer of orphans, which is then kept. The first `status` after a start took 890 ms so.
Not timed: what reads the whole store by its nature (`audit`, `snapshot`, `compact`, `provision`, a whole `export` or `import`), the steps of a handover that sign, batches, signed requests, and events.

## Later keys

Each `revoke` looks for what any sponsor has said of the key, which took three scans of the index for each of 40,000 devices. The index now has such facts by their signers' chains, so one look-up shows that nobody below a sponsor has signed any.
The lab's world has none below the roots, so the figure above is the best case. A real fleet's admins have, which should leave a few look-ups for each admin; that was not timed.

## The list of revocations

It read all 400,000 revocations to find those of admins and devices. The index has a table of just those, but it lacks the keys whose enrollments a compaction has dropped ([bug 721](../bugs/bug-721-the-list-after-a-compaction.md)).

| option | verdict |
| --- | --- |
| put those keys in that table | Announcements and the radio read it too, and would change |
| a further table | Every old store would need it filled in, which is the same scan |
| **merge in the orphans that have no enrollment** | chosen. Such a key is an orphan by definition, and maintenance keeps that list in memory |

## Pages

`limit` and `from` are optional, and without them a list is whole, as before. A default limit would have cut short the lists of every program that ignores `complete`, and a whole list of 40,000 devices costs what it returns.
A cursor is the first key or team of its page, so it needs no state, and outlasts a restart.

A page of devices still reads the enrollment of every admin and device in its scope, since labels have no index. That is a sixth of what the whole list costs, and it grows with the fleet, not with the facts.
Paging by the enrollments' ids would avoid it, but in an order that is of no use to a person. Labels that look alike are found across pages.

## The search for a late copy

The command `status` asks `has_late_copy`, which has no cap. `GET /v1/status` does not. It reads the device's own facts, and only if a handover has given it a chain and an earlier one is cut off. In the test build, on a disk in memory and a busy machine:

| its rosters of two members, each with an edit | the leaver is live | the leaver is revoked |
| --- | --- | --- |
| 100 | 0.04 ms | 0.5 to 0.7 ms |
| 1,200, which is twice a team's share of 3 million facts | 0.06 ms | 12 to 13 ms |
| 10,000 | 2 ms | 136 to 214 ms |

It stays without a cap. Only the device's own key can add to it, and a cap would have to either hide a late copy or announce one that does not exist.
