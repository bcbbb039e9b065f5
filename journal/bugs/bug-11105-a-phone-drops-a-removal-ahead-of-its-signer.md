# Bug 11105: a partial device dropped another scope's removal that its operator handed in

Status: fixed.

**Found by** two independent checks, of meetings and of clients, on real daemons. No fix bred it.

A new admin's removal was added on a phone that keeps another scope, before her enrollment had come. The phone reported `not_kept`, got the enrollment, and allowed the member. A whole device denied him.

**Cause.** The roster was not kept as pending. It was then offered as a head, and the outcome of that was ignored. For the same reason a full allowance could drop an imported head.

**Fix.** Any roster may be pending, within the usual cap. An imported head is stored beyond an allowance, like any imported fact. `AddOutcome` is now `#[must_use]`.

**Test.** The first two tests of `meetings/right_roster/handed_in.rs`.

**Cost.** Such a roster is reported as `pending`. If it turns out to be outdated, it takes room until `compact`. It adds no refusal.
