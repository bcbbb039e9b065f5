# Bug 3274: one stolen admin anywhere delays every new device's first answer

**Found by** an independent check of the core. **Open.** Release 0.2.0 has it too.

A stolen admin in the south enrolled and revoked 20,000 devices. A new phone in the north then needed 20 meetings of 3 s before it answered. Beside 40,000 plain enrollments it needed one. No answer was wrong.

A briefing needs all of `Tier::RevokedMembers` (`limit_to_briefed`). It could leave out the subtrees whose marks are not agreed, and refuse about those. But a key that is revoked there may have a second sponsor elsewhere, so that would trade a wait for a wrong yes. No fix was built.

Marked test: `a_distant_admins_revocations_do_not_delay_the_first_answer`.
