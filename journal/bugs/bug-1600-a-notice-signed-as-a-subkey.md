# Bug 1600: a partial device never gets a notice that was signed as a subkey

Status: fixed

**Found by** the simulator: 1604004660 with `--partial`. **Fixed.** No wrong answer was seen: the revocation in the notice arrived by itself.

A coordinator enrolls a team's admin a second time, as a subkey, and the admin signs a notice under that enrollment. An address names keys and no roles, so the notice lies in the team's subtree, which a partial device keeps.
Its `via` lies among the coordinator's subkeys, which it does not. So the device dropped the enrollment, and with it the notice, in every meeting. Some of those meetings said that all was reconciled.

The device now also takes an enrollment under which facts of its scopes can be signed. Its key is already a member under that same sponsor, so no further key becomes trusted. The spans, and the scopes that it answers for, are as they were.

The test is `it_keeps_what_a_member_has_signed_as_a_subkey_of_its_sponsor`, which fails without the fix. The seed passes, and so did 600 fresh ones from 1605000000. Nobody else has checked the fix.

**What is left,** from reading the code: the rule goes by the kept scopes, so it does not cover a device's own key if its own scope is not in `keep`.
