# Bug 2753: the guardians under a second sponsor could not revoke

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A key had other guardians under each of two sponsors. The petition named the first ones, `cosign` refused the second, and `revoke` counted by the first quorum. So the library's search for an enrollment that the cosignatures fit was out of reach.

Within a role, the plan now prefers an enrollment that names its author as a guardian. The role still comes first, or any accomplice could mislead the plan with a subkey's enrollment. A guardian of any enrollment that it holds can cosign, and `revoke` signs once any enrollment's quorum is met.

Test: `theft_stays_local/test_second_guardians.py`. It adds no refusal.

The console and `is_genuine` still go by the plan alone. There one of those guardians must be the one who asks, and their enrollment must not have a lesser role than the other.
