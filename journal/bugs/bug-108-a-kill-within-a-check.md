# Bug 108: the simulator's healing did not start a device that had died unseen

Status: fixed

**Found by:** 2,000 fresh seeds, during an independent check of the judges.

## How it showed

At `4411e0e`, seed 106000054 failed `Convergence`: a device "does not mend itself".

## Cause

The simulator was wrong. A kill was armed, and the device's last step before the faults ended was a check that found damage. By the trace the kill struck there, probably in the write of the note of that damage, after the check had looked for a death.
The healing took the device for running, saw it dead in its first call, and never started it.

## Fix

`mend` starts the device again after that call. That does nothing to one that is running, so no other seed's story changes, and the device must still mend itself within the same number of jobs.

## Test

That seed fails without the change, and passes with it. It is not in the suite, since its story changes with the sources.
`a_device_that_has_died_unseen_is_started_again` in the simulator's `fleet/healing.rs` stages that state directly. A later change has `mend` look for a death before its first start too, and the test was seen to fail with both taken out.

An independent check read the change, and found it as strict: only a halted disk stops a device there, and the same is demanded of it afterwards.

## What it cost

Nothing in the program.
A later one read the new test, and ran it.
