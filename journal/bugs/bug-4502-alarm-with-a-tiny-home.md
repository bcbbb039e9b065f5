# Bug 4502: a device with a tiny home needs its operator after harm to one disk

**Found by** the simulator, `--bulletins --seed 4200002923`. **Open.** The seed passes on `2d3048cc`. Whether a later fix bred the bug or only changed the story is unknown.

The home has 105 bytes for revocations and 1 for names. The log is lost and repaired, and then an old file of the home is put back. The second disk is never corrupted. The device ends in the alarm: it refuses everything, and no meeting cures that. The step that raises the alarm was not found, and no fix was tried.

**Test.** `harm_to_one_disk_needs_no_operator_although_the_home_is_tiny`, marked.
