# Bug 8300: in mid-meeting a team was refused while the status said that all is answered

Status: fixed

**Found by** the simulator's seed 65 with `--behind`, at the commit "Commit a peer's facts by runs". That commit adds messages, and so deals many seeds anew.
Two commits later the simulator also lets the rest of a run come too late, which deals this seed anew once more. **So the seed passes today, and nothing was fixed.**

**What is known.** `phone-c2` has ended a complete meeting with `standby-a`. It leads another with `root-0`, in which heads have crossed, and has just said `Agreed` for a span of the last tier.
The team's roster and two questions about its members are then refused, and questions about keys are answered. `Status::stale` and `partly_stale` are both empty before and after.
Breakpoints show that the refused questions pass `not_agreed` in `freshness/support.rs`. No answer was wrong.

**Not traced further.** Runs only change when a commit happens, and neither the status nor the answers look at them.
A guess: `with_signers_shown` judges the roster's signer from the agreement that supports the team, and `any_enrolled_since` from the newest complete one.

**It is [bug 7301](bug-7301-the-status-misses-a-witnesss-gap.md),** which is fixed: the same seed, devices and moment. `standby-a` had a gap, so the guess above was wrong.
