# Bug 14: a yes on the word of a witness that held the revocation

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

`thieves/wrong_yes/late_enrollment.rs` and three tests in `thieves/carried/`. The simulator's `Agreement` and `checker/judge/agreement.py` now allow no yes for a key that every witness knew to be revoked, and allow the refusal only for a key with an enrollment that came after some meeting began.
The planted bug is `late-enrollment-counts-as-agreed`.

## What it cost

- **A request that carries a new key's chain no longer gets a yes** before the verifier's next meeting. A carried roster still counts at once.
- A device refuses about a key that it has just enrolled itself, or imported, until its next meeting. It cannot know that the key is fresh.
- After a meeting that is cut, the keys that it brought are refused unless their slots were agreed in it.
- One more lookup for each fact that a peer sends. It was not timed.

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| `meetings/requests.rs`: `a_request_can_carry_what_a_fresh_verifier_lacks`, `the_largest_request_that_can_be_signed_is_read`; `cli/access.rs`: `a_request_is_let_in_once_…` | They expected the yes that is this bug | The refusal, and then a yes for the same request after one meeting. The first also checks a carried roster |
| `browser/tasks.test.js`, "a new device is added"; `test_hurried_use.py`, `rescue_by_sam` | They asked about a key just after enrolling it | The same question after one meeting. `showing.test.js` asked one only for its message, and no longer does |
| `thieves/always_taken.rs` | It excused these cases as too late | No excuse |
