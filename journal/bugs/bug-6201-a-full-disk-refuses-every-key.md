# Bug 6201: a full disk refused every key, with a cure that could not work

Status: fixed

**Found by** an independent check, on real daemons. A phone's disk was down to its reserve, and one device was enrolled in another region. A period later the phone refused every key as `not_agreed`, and told its user to finish a meeting. So did a phone whose only neighbour had the full disk.

**Cause.** A yes for a key needs agreement on the slots of its chain. On a full disk the leader gave up any span that still differed, and here that was the whole tier of members.

**Fix.** In the tiers of members and their marks, such a span is divided on, down to single slots (`divide_beside_declined`). That is bounded, since what differs crosses again for each part ([bug 4202](bug-4202-a-full-disk-is-sent-the-same-marks.md)): only a span that differs in up to 32 items, and 512 parts in a meeting. Beyond that, the two devices' own teams are asked about apart. For a key that is still not agreed, the refusal names a full disk on either side among its cures.

**Undone.** At first a low disk said `no_room` for such a key. Two seeds failed at once: both judges hold that a known key needs no room, and that is worth keeping.

The [ballast](../decisions/ballast.md) only puts this off by a week, so the tests have none: `meetings/same_facts/no_room/keys_on_a_full_disk.rs`.

**Left.** Subkeys, and other teams' keys beside a large backlog, are refused until the disk has room. That is now said truly.
