# Bug 5054: `enroll --team` refused as stale, but had enrolled the key

Status: open (cost). `enroll` signs an enrollment and then a roster. If the device goes stale between the two, the command fails although the key is enrolled. Run the same command again after a meeting.

**Found by** an independent check of the clients and the console. **Fixed.**

A restarted coordinator had met only a phone that keeps another team. The command and the console said "stale", and the key was trusted all the same.

**Cause.** An enrollment needs only the signer's chain to be agreed on. The roster, which is signed after it, needs the team's rosters too. A move or a rescue that inherits a place without `--team` had the same mistake.

**Fix.** Just before it enrolls, the command asks for the team's roster, and fails if that is refused. The console runs the command. `enroll-all` signs its rosters first, so it was right.

**Tests:** `TeamNotAgreed` in `test_half_done.py`. Both failed before.

**Cost.** One more question. The same commands fail as before, and `--no-team` still enrolls. They remain two signatures: if the agreement ends in the moment between them, the same command finishes the work when it is run again. For a key that inherits a place, that moment lasts while the command asks whether to sign the roster. The marked test `test_a_command_that_refuses_as_stale_has_not_enrolled` restarts the daemon there.

A second check reran the case, and enrolled into a new and an existing team on a partial device.
