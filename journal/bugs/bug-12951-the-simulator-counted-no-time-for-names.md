# Bug 12951: the simulator took the time that names had earned for a hang

Status: fixed.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), at seed 106301152 with `--at-home` on `4412dc37`. One side of a meeting was still open after 161 s, at the default caps.

**It was no hang.** The seed was replayed on that commit, with each side's time left printed at every step. The link carried a byte a second, and the dialer gave up after 31 s. Its hang-up waited behind 545 bytes.
The listener's opening had taken 5.257 s, so its idle timeout was five times 30 s. At 20 s it sent the names of its unattached revocations, and those earned it 7 s more. It had 1.4 s left when the judge failed it. The slow and failed reads in the trace had no part in it, and [bug 4001](bug-4001-a-meeting-sends-the-same-facts-for-long.md) is another matter, since no fact was sent here.

**Cause.** The judge allowed time only for facts, and 5 s more. The library also counts names as progress, on purpose: two devices that compare long lists on a slow radio move no fact for a long time. Today's judge and library had the same difference.

**Fix.** The judge allows 8 bytes for each key or page that either side has named, at the same slowest rate. In that seed it comes to seconds. The library also counts surveyed keys, lists of markers and inquiries. No seed has failed for those, so the judge allows nothing for them.

**Test.** `a_link_that_falls_silent_after_names_is_given_up_in_the_time_that_they_have_earned`, in the simulator's `found/meetings.rs`. It stages a slow opening and a link that falls silent at each of eight points. With the old judge it fails with the seed's words.
