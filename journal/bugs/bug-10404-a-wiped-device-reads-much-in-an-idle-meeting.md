# Bug 10404: a wiped device made 10,836 reads in a meeting that moved nothing

Status: open (cost). **Many reads after a wipe.** A device that has held a thief's flood of rosters, and is then wiped, can make thousands of reads in a meeting that moves no fact. It was seen once. No answer was wrong.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in seed 106200100 with `--wide-damage`, at the default caps. Only the design's judge fails it. The device held 14 facts, did not yet serve as a witness, and awaited version 1599 of a roster.

**The cause is not shown.** The likely one: each meeting that catches the device up looks up every roster that its second folder names (`await_forgotten_rosters`), and a device that is not confirmed catches up again and again.

**Test.** `an_idle_meeting_of_a_wiped_device_reads_little` is marked. A change of the meeting may give the seed another story.
