# Bug 4201: one stolen tablet stopped a partial device's denials for its team

**Found by** an independent check of the core. **Fixed.** Release 0.2.0 has it too.

A listed tablet signed 40,000 subkeys. After twelve finished meetings with whole devices, a gate that kept the region said `not_agreed` about a removed member. A whole gate said `denied`.

**Cause.** On a partial device a denial needed agreement on the key's slot as a subkey below each listed member. Every meeting leaves the full tablet's subtree out.

**Fix.** Only a device that has not caught up needs those slots. One that has holds its members' subkeys as a whole one does, and that needs none. It still refuses as `not_kept` if a member lies outside its scopes. No yes changes.

**Test.** `a_partial_gate_still_denies_the_keys_that_are_not_listed`.

**Cost.** Like a whole device, after a cut meeting it can deny a trusted key whose further enrollment as a member's subkey has not come yet.
