# Bug 4150: the 16th honest handover of a region could not be completed

Status: open (stall). After 15 handovers to successors whom no root has enrolled, a device two levels below them follows no further handover. Run `compact` on that device.

**Found by** an independent check of the operator's tools. **Partly fixed:** wherever the device or a root chose the successors.

Coordinators rotated. At the 16th, the team's admin never signed again, and her tablets fell with the leaver. A compaction did not help, since it keeps her consents and their chains.

A device follows 16 chains, and cut-off ones counted, so that thieves cannot revoke each to make room for the next. Now a cut-off chain gives its turn back if no thief can have made it up: it is the first under a sponsor, to whom the key itself has consented, or its only new admin was enrolled by a root. A stolen root can fill any disk anyway. Counting takes linear time now, since a thief's own key may have any number of such chains.

Test: `a_device_follows_any_number_of_honest_handovers`. The tests of the bounds are unchanged.

Cost: each earlier leaver adds a look-up when a handed-over device checks its chains.

What is left: 16 chains that are all live, which revoking a leaver ends. And a device two levels below leavers whom no root enrolled still needs a compaction after 15 of them, or its subkeys fall. Those are the facts of `two_stolen_admins_get_a_bounded_number_of_copies_…`, where following on would let thieves fill its disk. `also_if_no_root_chose_the_successors` is marked.
