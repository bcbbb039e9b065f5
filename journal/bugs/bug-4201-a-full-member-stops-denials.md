# Bug 4201: one stolen tablet stops a partial device's denials for its team

Status: open (stall). If a member of a team has filled its allowance, or an admin above that member has, a partial device cannot deny keys that the team's roster does not list, and refuses instead. Revoke the key whose allowance is full, or ask a whole device.

**Found by** an independent check of the core. **Open.** Release 0.2.0 has it too.

A listed tablet signed 40,000 subkeys. After twelve finished meetings with whole devices, a gate that kept the region said `not_agreed` about a removed member. A whole gate said `denied`.

**Cause.** On a partial device a denial needs agreement on the key's slot as a subkey below each listed member. Every meeting leaves the full tablet's subtree out.

**Tried, and undone.** [To need those slots only before it has caught up](bug-4201-no-slots-once-caught-up.patch). It then [denied a member's subkey](bug-4420-a-partial-device-denies-a-members-subkey.md), and a wrong no is worse than this refusal. To leave out only the full subtrees would still deny a subkey that lies in one.

The marked test is `a_partial_gate_still_denies_the_keys_that_are_not_listed`.

**The real run meets it now and then.** In one of 133 repeats, a roster listed a key of a thief whose subtree was full, and a phone refused a denial for that team. The judge fails such a run, and names this bug (`verification/checker/contract/full_members.py`). It does so only if a partial device refuses in place of a no, and names a listed member at or below an admin who has signed enough to fill her allowance. The suite's short run lets that finding pass, as it does those of other open bugs.
