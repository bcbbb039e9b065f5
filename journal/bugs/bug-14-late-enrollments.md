# Bug 14: a yes on the word of a witness that held the revocation

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed

A witness held a stolen tablet's revocation, but not its enrollment. A depot met that witness. The thief then sent the depot a signed request that carried the enrollment, and was let in on that witness's word.

## Cause

A witness tells of a revocation only when one of the two has a live enrollment of the key. An agreement covered a span, and so also every enrollment that came into that span afterwards.

## Fix

An agreement records what its meeting has **shown**: the log as it was when the exchange began, and the facts that the peer sent (`meeting/shown.rs`). Each enrollment on a chain must be agreed in a meeting that has shown it (`device/late_enrollments.rs`).
Otherwise the device refuses as `enrolled_since`, and its status says so. The next meeting with any witness cures it.

- A further enrollment of a key is covered by an agreement on its first one, if that was live then. So a raise or a handover stops no answer.
- For a team it is asked only of those who signed the roster in force, or a conflicting one above it. So a new admin who has signed nothing silences nobody, and neither do a revoked one's enrollments.

## Test

`thieves/witnesses/late_enrollment.rs` and three tests in `thieves/revocations_cross/carried/`. The simulator's `Agreement` and `checker/judge/agreement.py` now allow no yes for a key that every witness knew to be revoked, and allow the refusal only for a key with an enrollment that came after some meeting began.
The planted bug is `late-enrollment-counts-as-agreed`.

## What it cost

- **A request that carries a new key's chain no longer gets a yes** before the verifier's next meeting. A carried roster still counts at once.
- A device refuses about a key that it has just enrolled itself, or imported, until its next meeting. It cannot know that the key is fresh.
- After a meeting that is cut, the keys that it brought are refused unless their slots were agreed in it.
- One more lookup for each fact that a peer sends. It was not timed.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `meetings/witnesses/requests.rs`: `a_request_can_carry_what_a_fresh_verifier_lacks`, `the_largest_request_that_can_be_signed_is_read`; `cli/access.rs`: `a_request_is_let_in_once_…` | They expected the yes that is this bug | The refusal, and then a yes for the same request after one meeting. The first also checks a carried roster |
| `browser/tasks.test.js`, "a new device is added"; `test_hurried_use.py`, `rescue_by_sam` | They asked about a key just after enrolling it | The same question after one meeting. `showing.test.js` asked one only for its message, and no longer does |
| `thieves/revocations_cross/always_taken.rs` | It excused these cases as too late | No excuse |

## The independent check

The ways by which an enrollment can come were followed through the code: in mid-meeting from either side, in a request, under a second sponsor, behind a roster, and after a repair or a compaction, which end all agreements. No further yes was found. The simulator catches `late-enrollment-counts-as-agreed`, in 1 of 500 seeds. Two faults were found, and each test failed first. The mends have had no check of their own.

- **The fix cut off a new member.** A device that had been handed over enrolls under the leaver's chain, and copied that only for a key that it would call trusted, so now only after its next meeting. If that brought the leaver's revocation, the key had no live enrollment. It now copies at once: `a_key_that_is_enrolled_after_a_handover_outlasts…` in `library/device/handover.rs`.
- **An admin could edit a roster that the device refused to give.** Its signer's enrollment had come after the meeting with a holder of its revocation. The edit signed the thief's list again, and outlasted the thief. Signing a roster is now refused as reading it is: `a_late_admins_roster_is_not_edited…`.

The replaced tests expected the yes that is this bug, and the new ones ask for more. The judges' new excuse needs an enrollment of the named key that was not held when a meeting began. Bug 72 is a third fault of this fix.

A second check read both mends, and ran 3,000 fresh seeds with them. It found no fault in them.
