# Bug 210: a meeting that is cut among the orphans lets a device deny an unknown key

**Found by:** an independent check of the judge's change for [bug 163](bug-163-cut-among-the-orphans.md).

**Open.** The fix of [bug 13](bug-13-revocations-left-behind.md) brought it. That fix stays, since bug 13 gave a yes for a revoked key.

## How it showed

A tablet that has just started meets the root, which holds an orphan that it lacks. A relay cuts the link after a given number of the root's bytes, and the tablet is asked about a key that nobody has enrolled.

| build | cuts | `cut`, and refuses | `cut`, and **denies** | `complete`, and denies |
| --- | --- | --- | --- | --- |
| `d65c0dc` | 78 | 25 | 0 | 53 |
| `cdeb40f1` | 78 | 36 | 12 | 30 |

With a roster as the only difference, none of 157 cuts showed it, in a build that had bug 13's fix.

That breaks [frozen promise D23](../docs/frozen-promises.md) and [point 4 of the API's promises](../docs/api.md#what-the-responses-promise): a no for an unknown key needs a complete meeting. The API's page defines `complete` as an outcome, and the judge held the caller to that at `d65c0dc`.
[Promise 5.3](../docs/promises.md#5-a-yes-needs-agreement) asks only for every span, and holds.

**The no is still the witness's own answer.** All its live facts have crossed, and an orphan can only revoke. What is wrong is that the device answers where it was promised to refuse.

## Cause

`support_for_everything` in `device/answers.rs` takes an agreement that covers every span. Since bug 13's fix the outcome also waits for the orphans, and the agreement does not.

## Fix

None was tried: it was found after the last build. The denial, and the status that says that every question is answered, should ask for an agreement whose meeting owed no orphans.
`is_exhaustive` comes close, but is set after the first round of them, and there may be a second. `Agreement::replaces` must then not let a cut meeting push out a complete one.

## Test

`UnknownKey` in `processes/test_cut_links.py` is expected to fail, and its control passes. Without the mark it passes at `d65c0dc`.
The history checker excuses the bug by `may_be_cut_among_orphans`, since the random faults of the test command meet it about once in 200 runs. Take that out with the fix.
