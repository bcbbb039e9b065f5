# Bug 4051: a removal that a full disk declined in an import was not awaited

Status: fixed

**Found by** an independent check of the core. **Fixed.**

`import` failed on a full disk. Once there was room, the device allowed the member whom that roster removes. Had a peer brought it, the device would have refused as `fact_awaited`.

**Cause.** Only a meeting's commit noted what it had declined.

**Fix.** An import notes its declined rosters and admins too. A roster is now awaited also if its signer's enrollment is only awaited, in imports and meetings alike. Before, that enrollment could come alone and end the wait.

A first patch had failed five of the simulator's runs with "lacks no declined fact". That judge knew only what meetings had offered. It is now told which facts an import has refused as `DiskFull`, or has failed on.

**Tests.** `one_that_a_full_disk_declines_in_an_import_is_awaited` and `also_if_its_signers_enrollment_is_declined_with_it_and_then_comes_alone`.

**Cost.** After a failed import the device refuses about those teams, and [is no witness for them](bug-4522-a-depot-waits-with-its-only-witness.md). That ends when the import is repeated, a peer brings the facts, or there has been room for one period. Meetings cost what [bug 4100](bug-4100-a-witness-lacks-a-roster.md) states.

**Left.** A store that cannot be read cannot tell whether a roster is valid, so an import that fails for damage leaves no note. That is limit A.

**An independent check** repeated the case on real daemons, also with a kill and behind 5,000 other declined facts. With two declined admins above the roster, it found [bug 5520](bug-5520-a-roster-below-two-declined-admins.md).
