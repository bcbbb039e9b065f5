# Bug 10401: `provision` asks for a confirmed device's snapshot when it has just been given one

Status: open (cost). **Wrong advice from `provision`.** A confirmed device that waits for a lost roster, or has missed facts, does not attest its snapshots. `provision` then refuses such a snapshot on a device that has caught up, which is right. But it advises taking one from a device whose status says that it is confirmed, which the operator has just done. Take the snapshot from a confirmed device whose status shows neither `fact_awaited` nor `facts_missed`, or wait for one period.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md). It breaks promise 12, since the cure does not work. No answer is wrong, and nothing is lost.

The part `full` of `scripts/check-promises` follows that advice when no meeting confirms a device. In one run the only confirmed device had missed facts, `provision` exited with 2, and the recorder ended with it. The recorder does not keep the message, so the cause was shown apart, with three daemons.

The message is in `build`, in `commands/stores.rs`. Nothing was tried.

**Test.** `test_provision_does_not_advise_what_the_operator_has_just_done` is marked.
