# Bug 2758: with a key in ssh-agent, `accept` dropped the members' secret in silence

Status: open (stop). A key in ssh-agent can only sign, so it cannot decrypt the members' secret in a welcome ticket. Its device answers nothing until it has met a device that has the secret, such as its sponsor.

**Found by** an independent check of the operator's tools. **Partly fixed.**

An agent only signs, so it cannot open the secret in a welcome. `accept` said nothing, and the refusal that followed said to accept the welcome.

Both now say that such a key needs a meeting with a device that has the secret, and `accept` names the passphrase file too.

**Open:** the device answers nothing until that meeting. For a key that is only in an agent, the secret would have to travel unsealed. For an encrypted one, `accept` could ask for the passphrase, and does not.

Tests: `honest_refusals/test_agents.py`, where `test_a_welcome_and_a_bundle_are_enough_to_answer` is marked.
