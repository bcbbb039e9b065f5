# Beside a week's backlog

Real processes with 3 million facts, a device that lacks 140,000, each roster replacing a member, meetings of 3 s, and three peers in turn. A team counts once its roster is given, a member is allowed, and a removed member is denied. **No roster or answer was wrong.**

```sh
python3 scripts/speed/backlogs.py lay-out target/release /tmp/backlogs
python3 scripts/speed/backlogs.py measure target/release /tmp/backlogs
```

Release builds took turns on a machine of 32 cores that ran nothing else, with all rows side by side. "Now" is the start of this work with the commits up to "Charge long news with its last piece". Each cell has **two runs**, each with the device as dialer and as listener. A third run of both builds was stopped at its limit of 170 s, and gave no figures. The others took 160 to 163 s and 110 to 126 s. The host held the machine's cores back six to fourteen times as long in those two, and the cause was not traced further.

| target | release 0.2.0 | now | verdict |
| --- | --- | --- | --- |
| all 2,500 teams after 3 meetings | 4 teams after 8 | 1,619 to 1,654 after 1, all after **2** | met |
| the same after 4, with 800 new devices and 400 of their revocations | 4 teams after 8 | 0 to 189 after 1, 1,778 to 1,891 after 2, all after **3** | met |
| 6,250 teams | 4 teams after 8 | about 1,570 a meeting, all after **4** | reported |
| the weak link | 4 teams after 12 | about 255 a meeting, all after **10** | reported. [The link allows 8](../decisions/heads-on-a-weak-link.md) |
| the carrier's latest removal within 1 s, 20 meetings | 0.88 to 1.16 s | **0.28 to 0.30 s** as dialer, **0.47 to 0.53 s** as listener | met |
| the same with 1,000 members, of which the device holds no list | never within 3 s | **0.61 to 0.63 s** as dialer, **0.85 to 0.94 s** as listener | met, narrowly |
| it passes two hubs that are behind, in one meeting each | | the tests in `overtaking.rs` pass, in virtual time | met; not run at this size |
| a thief's long removals in its region ([bug 7202](../bugs/bug-7202-long-removals-in-the-same-region.md)) | | within 1 s in virtual time | met; not run on real processes |
| `dialing` of `scripts/check-promises` | | all held, twice. The slowest news took 2.7 and 1.4 s | met |
| an idle or ordinary meeting gains no bytes | | its test passes | met |

Nothing was tried on a phone's flash.
[Earlier runs](../decisions/heads.md#measured) needed up to six meetings, on a machine at several times its load.

## The removal was slower than in release 0.2.0

News waited until 16 KB of facts had crossed. Beside heads, facts cross only after each side has listed its own, and the link idles during those two walks. A trace showed the first name leaving after both. So the comparison of heads had made the latest removal slower, and the tests in virtual time could not show that, since a walk takes none there.

The leader now names its news as soon as the first answers show a backlog of over 4,096 items outside its largest subtree. One thief cannot bring that about, which was the reason for the wait. The same runs had a build without that one line:

| | without | with |
| --- | --- | --- |
| the latest removal | 1.17 to 1.25 s | 0.28 to 0.53 s |
| the same with 1,000 members | 1.52 to 1.67 s | 0.61 to 0.94 s |
| teams after one standard meeting, as dialer | 1,510 and 1,562 | 1,629 and 1,626 |
| teams after nine meetings on the weak link | 2,303 to 2,307 | 2,256 to 2,349 |
| meetings for all teams on the weak link | 10 | 10 |

So it costs the weak link up to 2% of its teams. The option of naming news only with the first message about heads was not built: the follower's names would still wait for its walk.

## What stands in the way

- **A device that listens** gets the removal 0.2 s later. By reading, it leads, begins its own walk before the removal has come, and reads nothing meanwhile. That was not traced.
- **A long removal** goes in pieces, which get a third of a busy link. One of 2,000 members would miss 1 s. By arithmetic its 64 KB take half a second of an idle link.
- **New devices** cost most of the first meeting.
