# Bug 6907: two cases that the gap misses

Status: fixed

**Found by** reading, while [the gap](../decisions/the-gap.md) was built and [checked](../checks/full-and-restored-disks.md). No fix bred it.

## `add` stopped at the first error: fixed

A real daemon whose writes failed was given two files, of which the second had a removal. `add` stopped after the first. Once the disk worked, and the daemon had met a witness that had not heard, it allowed the removed member.
`Client::add_facts` had the same fault between its requests of 1 MB.

`import` [already read on](bug-6900-a-failed-import-passes-over-removals.md). That logic has moved into the client library (`InParts`), where all three use it. It now also hands on notices, since each carries a revocation. `Device::add_facts` and the bindings take all their facts in one commit, and needed nothing.

**Test.** `FailedAdd` in `test_removals_without_a_trace.py` failed without the fix.

**Cost.** The teams whose rosters the input had are refused until it is added again, or for one period.

## The restored carrier: fixed

A carrier that was restored, or wiped and has caught up again, closed the gap by a complete meeting although it had lost the removal. Where it cannot notice its loss, that is limit C. Where it does notice, it was a form of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).

It now awaits the removal by [its name](../decisions/roster-names.md), and says so in the meeting, which leaves the gap open.

**Test.** `a_restored_carrier_does_not_close_the_gap_for_what_it_has_forgotten` in `roster_names.rs`.
