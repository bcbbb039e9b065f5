# Bug 2759: a partial device asked for a consent that was given and accepted

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

`handover status` on a phone that keeps another team said "Yet to run `handover consent`". The consent lay in a subtree that it does not keep, and only a handover that looked complete was refused.

`handover_progress` now refuses as `not_kept` whenever the device does not keep all that lies below the leaver, so the API, the console and the bindings do too.

Test: `test_a_partial_device_blames_nobody_for_what_it_does_not_keep`. Cost: such a device shows no progress. It could never say "complete", and `revoke --preview` still works there.
