# Bug 5401: the checker blamed a refusal about a team whose roster the witness had lost

Status: fixed

**Found by** repeating `test_the_promises_hold`, which failed once in about 20 runs with "only stale devices refuse". **Fixed.** It was the judge's mistake, and the fix of [bug 4100](bug-4100-a-witness-lacks-a-roster.md) bred it.

A truncated log had cost a witness the only copy of its own roster. Since that fix it says so in meetings, and its peer refuses about that one team. The judges still demanded every answer after a complete meeting.

They now allow the refusal only if damage had taken a live roster of that team from that witness, by the rule for the witness's own `fact_awaited`, and the device lacks one of that signer too. The kept record passes. Test: `test_it_is_no_witness_for_a_team_whose_roster_both_lack`, whose first case failed before, and whose five cases just outside the rule are still reported. It costs the product nothing.

An independent check found the excuse too wide: it also covered a device with a later roster in force. That case is now reported, and is in the same test.
