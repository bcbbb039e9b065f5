# Bug 9601: three seeds in which the simulator blames a due refusal

Status: fixed, in the judges. Three seeds of the simulator failed over refusals that were due. No answer was wrong.

**Found by** [an independent check](../checks/check-of-the-roster-names-and-accounts.md#the-simulator). Each cause below was shown by a trace, and each seed passed with its correction. A second reader accepted the three corrections, and [a later check](../checks/check-of-lean-and-the-stream.md#the-simulator) ran fresh seeds and the planted bugs with them.

| seed | what happens | why the device is right | the correction |
| --- | --- | --- | --- |
| 8702054 `--wide-damage` | A witness says in a later complete meeting that it has a gap. That replaces its earlier word | To keep the earlier word was [bug 8901](bug-8901-a-team-word-outlives-its-witnesss-later-word.md). A liar ends only its own | The contract lets such a meeting outdate the same peer's earlier ones |
| 910043 | A subkey has signed 1,149 bytes, and may have 780. The device declines that with the subkey's enrollments, and no longer denies unknown keys | Any key may be enrolled below that subkey. That is limit E | The contract looks for the full subtree among subkeys too, and among the chains that peers have offered |
| 8707027 `--partial` | The depot's gap closes in the last round of meetings, after the other depot has met it | That depot cannot know before they meet again | The rounds go on while a gap has closed. That adds meetings, and excuses nothing |

**Wrong guesses.** For 910043 they were a disk that was put back, and two meetings that overlap. For 8707027, the status does not show the gap, since it names an awaited roster first.

**Tests.** The last three in `meetsync-sim/tests/sim/open_seeds.rs` have the seeds. A change of the meeting may give a seed another story, which then shows nothing.
