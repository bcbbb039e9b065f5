# Bug 1545: a partial device's meeting with release 0.1.0 breaks if many revocations differ

Status: fixed

**Found by** [an independent check](../checks/check-of-the-radio.md). **Fixed.**

Each side had some hundred revocations of devices that the other lacked.

- **If the old release dialed, the meeting was cut at once,** as a breach of the protocol, and only the announced revocations could cross. A follower may put off the first three questions. A partial leader begins with one, and allowed only that one to be put off.
  The leader now counts its questions, as the protocol says, instead of judging by what they are about.
- **If the partial device dialed, the meeting hung for 30 s** after the facts had crossed, and gave a false reason. It waited for its survey, which begins when the leader has stopped asking, and such a leader never does. It now waits only for its probes and facts.

Tests: `a_partial_leader_repeats_three_questions_too`, and `test_partial_beside_a_flood.py` with the program of that release.
