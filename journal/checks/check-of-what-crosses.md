# An independent check of the fixes for what crosses

Real daemons ran with and without the fixes. Three had bred a bug: [3360](../bugs/bug-3360-fetched-revocations-take-the-carriers-share.md), [3361](../bugs/bug-3361-notices-take-every-short-meeting.md) and [3362](../bugs/bug-3362-puppets-push-out-the-oldest.md). Each let more cross, in room that something else had been sure of.

The first cases of bugs 2450, 3101 and 785 pass. So do 528 random meetings in a fleet mixed with release 0.2.0, and plain meetings with both releases. The fixes of bugs 2400, 2401, 2601, 178 and 1802 were only read.

## Changed tests, by reading

- `a_thief_stays_within_its_allowance_…` demanded bug 2601. It is still an exact equality, with the same limits.
- `what_was_shelved_is_not_offered_now` is as strict: the fixture has exactly 30 unpaid ones.
- The simulator's judge is stricter without its blame for bug 2601. The test that demands a clean verdict has 300 seeds, where the marked one searched 500.
- The four tests of the radio's cost are looser in total. They are no fault tests, and this is the recorded cost of bug 2352.
