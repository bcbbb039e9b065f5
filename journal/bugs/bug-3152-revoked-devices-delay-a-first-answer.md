# Bug 3152: a distant thief's revoked devices delay a new device's first answer

**Found by** an independent check of the core. **Open.** Release 0.2.0 has it too.

A stolen admin of the south enrolled and revoked 20,000 devices. A new phone of the north then needed 20 meetings of 3 s with its sponsor before it answered, instead of one. No answer is wrong.

**Cause.** No witness counts before a key above the device has agreed on all revoked admins and devices.

No fix was tried. To try: as for [the orphans](bug-2453-a-thiefs-orphans-delay-briefings.md), let that key count for whatever it has agreed on, and let only other witnesses wait. The simulator's judge of the contract demands all those revocations before any answer, so that rule would have to be weighed first.

The marked test is `a_distant_thiefs_revoked_devices_do_not_delay_its_first_answer`.
