# Bug 2453: a distant thief's orphans delay every briefing

Status: fixed

**Found by** an independent check of the fix of [bug 2051](bug-2051-a-briefing-without-orphans.md), which bred it. **Fixed.**

A stolen coordinator of another region made 5,000 orphans. A new phone then needed 8 to 10 meetings of 3 s with its sponsor before it answered, against one on release 0.2.0. With 960 honest orphans it needed 2 or 3.

**Cause.** The orphans cross before the first answer, and share the link with all other facts. If over 1,024 have signers that the new device does not know, it also waits for [the admins and devices](bug-2451-an-early-round-without-room.md).

**Fix.** A key above the device is a witness as soon as it has agreed on the briefing's spans. It is shown each enrollment and answers with any orphan of that key, so its other orphans could change no yes that rests on its word. Only the briefing waits for them, and with it the word of other witnesses.

To hold the other facts back would not have been enough: by arithmetic, 4,096 orphans alone fill five such meetings. To leave some out brings bug 2051 back.

**Tests.** `a_distant_thiefs_unattached_revocations_do_not_delay_its_briefing` and `until_its_sponsors_unattached_revocations_have_crossed_it_answers_on_no_other_word`. The phone of the find now answers after one meeting, whichever side dials.

**Cost.** None. Until the orphans have crossed, a restart or a period's end still needs a key above it.
