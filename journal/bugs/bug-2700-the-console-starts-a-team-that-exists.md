# Bug 2700: the console signs a first roster unasked, and shuts a team out

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

A standby admin who had met nobody added a device. The page warned only of staleness, and signed version 1 with the new key alone. That conflicted with the real version 1, so no roster was in force and all members were denied.

`checkTeam` passed `--new-team` for the admin's own scope and for a rescued key's, taking "I hold no roster" for "there is none".

Both exceptions now hold only if the device can answer that the team has no roster. Otherwise only a person's tick starts a team, and the tick counts only for the name that it was shown for. A device that cannot know says what is at risk. Any device can now be enrolled on no roster, which is the cure that needs no meeting. "Edit the roster" had the same hole, and needs a tick if the device holds no roster and cannot answer for the team.

The first two tests in `browser/lacking-facts.test.js` show it. The cost is one more tick for the first device of a new team, on a stale device.
