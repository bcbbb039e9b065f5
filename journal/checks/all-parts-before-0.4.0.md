# Every part of `scripts/check-promises`, before release 0.4.0

The script had not been run whole since release 0.3.0. Every run is listed here. The program was an optimised build of `cc75889c`, except in the runs marked *, which had a test build with the fix of bug 13150. The machine had 32 cores and a load of 100 to 270, so the fleets did less than they would on a quiet one.

**The script does not pass.** No run lost an acknowledged fact or said yes for a revoked key, outside the limits. Five answers about a team were wrong, by two open bugs.

| part | result | cause |
| --- | --- | --- |
| `strict` | **failed** | A mistake of the judge, [below](#what-was-mended) |
| `strict`, with that mended | broken only under limits | B, C and E, in the scenes that stage them |
| `strict_phones`, `spot`, `dialing`, `partial`, `conversion`, `compaction`, `requests` | passed | |
| `bulletins` | passed | 1,317 tests passed, and 2 were skipped |
| `plain`, `mixed`, `ballast`, `phones_full`, `handovers` | passed | |
| `full` | **failed** | No witness was left, so a device needed its operator ([2603](../bugs/bug-2603-no-witness-is-left.md)) |
| `previous` | **failed**, passed* | The two witnesses that were left lay in one branch ([2602](../bugs/bug-2602-witnesses-of-one-branch-need-an-operator.md)) |
| `phones_previous` | passed, **failed*** | 2603 |
| `phones_mixed` | **failed** | Two meetings by [13150](../bugs/bug-13150-a-phone-never-settles-with-a-depot-of-0-2-0.md), which is new and now fixed. One by [10403](../bugs/bug-10403-a-meeting-with-a-busy-phone-leaves-admins-unsettled.md). 14 refusals by [10000](../bugs/bug-10000-a-thief-poses-as-an-old-peer.md). An operator by 2603, and then 2602 |
| `phones_mixed`* | **failed** | 5 refusals by 10000 |
| `handovers`, with release 0.3.0 | **failed** | No violation, but no handover completed, which the part demands. The last whole witness was gone after 83 s of 180 |
| `regions` | **failed** | 2 answers by [11600](../bugs/bug-11600-a-removal-whose-holder-never-sees-the-conflict.md), as the judge names them. 3 by [9900](../bugs/bug-9900-an-old-depot-keeps-a-removal-to-itself.md), each after a meeting with 0.2.0 and then one with a whole witness. All scenes passed |

The refusals by bug 10000 were not staged. Each was about another scope's team, and each witness was a partial device whose meeting with release 0.2.0 lay within two seconds of it.

## What was mended

- **The strict check took every partial meeting for a finished one.** The recorder cut a link, the meeting ended as partial with the fault `link`, and the judge blamed a flood for nine facts in the subtrees that the report named. It now owes no fact in those subtrees, but only if the recorder itself has cut that link. It still owes every revocation.
- **No part met release 0.3.0.** The parts `previous` and `phones_previous` do. Their first runs above were `mixed` and `phones_mixed`, given that release.
- **The recorders switched the ballast off everywhere.** They now do so only on disks that they fill, and for short-lived callers. The part `ballast` fills disks beside the default ballast. It had 5 requests refused for a full disk, where `full` had 324.

## What the fleets do not show

With a fault on each device every three seconds, most fleets have lost nearly all their witnesses long before the end. From then on they check refusals and durability, and few answers. Four of the 13 runs of the history checker failed because a device then needed its operator.
