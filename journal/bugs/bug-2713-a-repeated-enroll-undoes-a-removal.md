# Bug 2713: `enroll --team --yes`, run again, puts a removed member back

Status: fixed

**Found by** [a check of the tools](../checks/check-of-the-tools.md). **Fixed.**

The command finishes what an interrupted run has left, and took a key that is enrolled and not on the roster for that. It now refuses if the device was taken off, and names `roster add`. Without `--yes` it asks, as before.

`test_a_repeated_enrollment_does_not_undo_a_removal`, in `honest_refusals/test_read_rightly.py`, shows it. That refusal is the only cost.
