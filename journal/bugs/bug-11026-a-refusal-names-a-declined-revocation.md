# Bug 11026: a refusal names a declined revocation that the judge cannot explain

Status: open (cost). In 1 of 100 short runs of the history checker, a device refused one question as `revocation_declined`, and the judge found no cause for that reason. No answer was wrong. The suite can fail by chance for it.

**Found by** [repeating that run](../checks/repeating-the-real-run.md), in `test_they_hold_for_new_and_partial_devices`.

The device `1-standby` was asked for the roster of `north/team-4`, and named the key of the fleet's stolen admin `0-stolen`. Three seconds later its log shows that it knew that key as revoked. The judge allows this reason only if the device has lacked room and the key may be revoked.

**Cause.** Not traced. Either the product or the judge may be wrong. The symptom is not among those of release 0.3.0, so a later fix may have bred it.

**Test.** None that shows it at will.
