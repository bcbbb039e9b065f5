# Bug 13305: a lost removal was given up behind a higher version

Status: fixed, while the list has room. The rest is [bug 13309](bug-13309-an-outranked-removal-makes-way.md).

**Found by** an independent check of the core, on real daemons, in 7 runs of 7. Release 0.3.0 has it too.

A wipe or a full disk cost a device version 2, which removed a member. Another admin signed version 3, and a period passed. Then that admin was revoked, or version 3 got a rival. The device fell back to version 1, and allowed the member.

**Cause.** After a period, the wait for a verified roster was kept only if no version as high was in force. But a roster in force is not final. [The decision](../decisions/the-quiet-wait.md) had named this as a cost, and no list of known issues had it.

**Fix.** Time no longer ends the wait for any verified roster. The entry turns quiet, and stops answers whenever the roster would replace the one in force, or may be its rival ([bug 13306](bug-13306-a-rival-of-a-lost-roster-answers.md)). That also covers the rosters that a full subtree has declined.

**Cost.** A roster of which no peer has a copy keeps its place in the list until its signer is cut off, or the operator declares that all was handed in. Quiet entries give way first, now also among a signer's lower versions. The new refusals are those after such a fall, and beside a rival. In 4 of about 1,100 seeds of the simulator, a device now needs a higher version or its operator, where it used to answer unsafely.

**Test.** `it_counts_again_when_the_higher_version_is_cut_off_or_gets_a_rival` in `lost_rosters/quiet.rs`.
