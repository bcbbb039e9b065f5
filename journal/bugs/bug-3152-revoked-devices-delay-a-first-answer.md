# Bug 3152: a distant thief's revoked devices delay a new device's first answer

Status: fixed

**Found by** an independent check of the core. **Fixed.** Release 0.2.0 has it too.

A stolen admin of the south enrolled and revoked 20,000 devices. A new phone of the north then needed 20 meetings of 3 s with its sponsor before it answered, instead of one. No answer is wrong.

**Cause.** No witness counts before a key above the device has agreed on all revoked admins and devices.

**Fix.** As for [the orphans](bug-2453-a-thiefs-orphans-delay-briefings.md). A key above the device is a witness once it has agreed on the device's teams, and only for the spans that it has agreed on. A yes needs the marks of its own chain among those, as on any device. Only the briefing waits for all revoked admins and devices, and with it the word of other witnesses.

**Tests.** `a_distant_thiefs_revoked_devices_do_not_delay_its_first_answer` has lost its mark. `until_those_have_crossed_it_answers_on_no_other_word` is new. The simulator's `may_answer_early` no longer demands all those revocations of an answer on that key's own word. Its judges of a wrong yes are unchanged.

**Cost.** None. Until they have crossed, a restart or a period's end still needs a key above it, and it denies no trusted key.
