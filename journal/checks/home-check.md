# An independent check of the home

Someone who wrote none of [the home](../decisions/home.md) or [format 15](../decisions/format-15.md) ran the real programs against the promises. Each device had a small tmpfs or ext4 of its own, which a filler kept full, also after a file was removed. A preload failed the reads of one inode's sector.
The judge was a peer that had never heard of the revocations: if the device had forgotten one, that peer's word gave a yes.

## What was tried

| case | runs | outcome |
| --- | --- | --- |
| A full disk and a kill, and one file lost, old, flipped, zeroed or cut short, in both orders | 288 | No yes, and all handed on. **No start** with a short head ([990](../bugs/bug-990-a-start-needs-a-write.md)) |
| The same with two harmed files in a row, the home's most often | 550 | No yes. Three alarms ([992](../bugs/bug-992-an-alarm-for-a-stored-record.md)). All others answered again with room and a peer |
| Three writers, 16 to 59 kills, a harmed file after each, a disk that is full half the time or more, old files from before an emptying | 25 | Bug 990 again, and two alarms. **One run said yes** for 266 acknowledged keys: see below |
| The same, with harm only to the log, the heads and the second copy | 10 | **Four said yes.** In each, every copy had been destroyed |
| A thief brings 21,600 to a device under repair, and then a carrier 200; the usual home and the least; kills, a lost file, a carrier of either release or below the thief | 6 | No yes. In the least home most left names, and those refusals ended at the next meeting |
| A full or repairing device is the only carrier of 3,000: it calls, is called, or dials | 18 | All cross in one meeting. A peer of 0.1.0 gets the same 224 from one under repair, as documented |
| The same with a disk that takes no write | 8 | The 1,500 that it had stored cross at once. The others were not acknowledged: 256 cross, and up to 128 more in each later meeting |
| A backup is put back in place in six ways, with and without times of birth, on a disk that is full before or after the backup | 72 | No yes |
| A bad sector under each file but the index's, while running and at a start | 22 | The log is repaired in 45 s at a start and 230 s otherwise. **The second copy and the manifest stopped it for good** ([991](../bugs/bug-991-a-bad-sector-beside-the-log.md)) |
| All reads fail for four minutes | 1 | Nothing is set aside or lost |
| Only the log's reads fail for four minutes | 3 | It is set aside. Facts that no peer had were missing, and the device answered without them, until the next scrub or start |
| Folders of 0.1.0 with a spare, a shelf and an unpaid list, upgraded with 0 to 1 MiB free, killed eight times, and then a lost file or the old program | 41 | All in force, or named where 0.1.0 had only a key. The old program never opened one |
| Such a folder with a mark | 3 | **All answers stop** ([993](../bugs/bug-993-the-upgrade-widens-a-mark.md)) |

**The yeses.** In the four traced runs either the second copy or a file of the log was lost after an emptying, the disk stayed too full to mend it, and then the other was lost. The device caught up from a witness that had never heard.
That is limit C ([bug 69](../bugs/README.md)), and a full disk keeps that window open for as long as it lasts. The first run was not traced, but it too lost old revocations with a file of the log on a full disk.
Where the second copy goes first, the device knows meanwhile that the log has the only copy, and could set the label's flag for that, which needs no room. The yes would become the alarm. We did not build it: a new or provisioned store also fills its copy before it has caught up, and a false alarm needs an operator.

Not tried: a real power cut, real flash, a real file system that copies on write, and the broadcasts of a radio.

A wrong guess: an old file beside a damaged one would hide a loss across an emptying. The label's edition held. A mistake of the first runs: three revocations fit in the log's last page, so the disk was not full for them. Later runs used 45.

## The run with 266 keys

Before the home stood in for a lost second copy, five of 35 runs with many harmed files said yes. Four were traced to a lost file of the log on a disk too full to mend it, and a later loss of the second copy. The fifth said yes for 266 keys.

Its record was not kept, so that very run cannot be traced. Its kind was staged again on the library, with a judge that needs no tracing (`home/many_harms.rs`).
A device takes 45 revocations, is killed, and has one file of the log, the heads, the homes or the second copy lost, put back, flipped, zeroed or cut. That is done 16 times, and two times in three both disks are then full.
After each harm every file is searched for each acknowledged revocation. A yes is allowed only for one that has at some time had no sound copy.

| | runs | said yes | for a key that always had a copy | ended in the alarm |
| --- | --- | --- | --- | --- |
| the disks may stay full | 100 | 30, for 3,270 keys, and at most 425 in one run | **0** | 14, of which four had lost nothing (probably bug 992) |
| room and maintenance after each harm | 62 | 0 | 0 | 0 |

So a few hundred keys is what limit C costs in such a run, and no other cause showed. [Bug 878](../bugs/bug-878-a-failed-provisioning-leaves-a-revocation-uncopied.md) was mended before these runs, and cannot be ruled out for the old one, though it needs a second disk with room.

A wrong start: the first judge took an intact signature for a sound copy, and blamed one key in each of three runs. A record also dies with its checksum or its key, so one within 200 bytes of the harm now counts as spoilt. That can excuse a sound neighbour on either side.

## A second opinion on the new files and caps

| | could something simpler do? |
| --- | --- |
| `home-…`, twice | No. With one, any single fault on a full disk loses what was acknowledged |
| `home-made` | Barely. It is all that shows the loss of both files, and its own loss cost nothing |
| `bad-sectors` | No. The log can hold an only copy, so its sector must not be given up. The second copy can be made again, and needs no such note |
| the room for names | No. It turned every overflow above into refusals about those keys alone, which ended by themselves |
