# Bug 4523: an answer ends in a meeting with a lying witness

**Found by** the simulator, `--at-home --seed 4200009859`. **Open.**

A device restarted with a lost sector in its home. In its first meeting, with a peer that lies with false alarms, it answered about a root's key. Later in that meeting it refused the same question as `not_agreed`.

**Cause.** Not traced. The trace shows no key called revoked and no `Lacks`. The peer's last messages before the refusal give a new fingerprint of its orphans.

**Test.** `a_lying_witness_does_not_end_…` is marked.
