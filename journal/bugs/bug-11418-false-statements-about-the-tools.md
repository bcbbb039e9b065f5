# Bug 11418: false statements about the tools

Status: fixed.

**Found by** independent checks of the operator's tools and of the clients, on release 0.3.0.

The manual said to decide on access by the roster, which lists revoked keys. It promised a rescued device its place in any team, a partial device that it can catch up from a whole bundle, and that no mistake in the settings stops a command. Its steps for going back named the wrong setting. `roster add` said nothing when the key was a subkey, which a roster does not let in.

**Cause.** The pages said more than the code does.

**Fix.** The pages now say what the code does, and name `recipients` and `allowed_members` in place of the roster. `roster add` says that a subkey acts only for its sponsor's teams.

**Cost.** None.

**Test.** `test_adding_a_subkey_to_a_roster` and `test_the_manual_decides_by_no_roster` in `honest_refusals/test_true_advice.py`.
