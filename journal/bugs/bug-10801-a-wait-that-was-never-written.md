# Bug 10801: a wait for a whole witness is lost if it was never written

Status: open (wrong yes). **A failing disk during a meeting with release 0.2.0.** After such a meeting, a device with `keep` waits for a witness that keeps the other scopes. If it cannot write that down before it restarts, it forgets the wait. It then accepts another device with `keep` as its witness, and can allow a member whose removal only the old device holds. Upgrade depots and drivers before any device with `keep`.

It widens [bug 9900](bug-9900-an-old-depot-keeps-a-removal-to-itself.md) a little. The yes still rests on a later witness that lacked the removal, and no agreement from before the old peer outlasts that restart.

**What is fixed.** The write used to be tried once, so the wait was lost even if the disk had long recovered. Maintenance and each agreement now try it again.

**Not built.** Waiting after every start would end this, but would cost all phones their answers about other scopes after each restart, also in a fleet with no old device.

**Tests.** `a_wait_that_could_not_be_written_at_first_outlasts_a_restart` holds the fixed part. `a_wait_that_could_never_be_written_outlasts_a_restart` is marked.
