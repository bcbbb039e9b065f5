# Bug 11503: the recorder stopped if its witness did not attest a snapshot

Status: fixed.

**Found by** [repeating the history checker's short run](../checks/repeating-the-real-run.md) with more cuts, wipes and revocations.

**How it showed.** At the end of a run, the recorder provisioned a device from a confirmed witness that still awaited a roster after its own wipe. Such a witness rightly [attests no snapshot](bug-10401-provision-advises-a-confirmed-device.md). `provision` refused, the recorder stopped, and the fleet never settled.

**Fix.** The recorder writes that down, and takes the founder's snapshot, as it does when no witness is at hand. The judge fails the run unless that witness has had a loss, a full disk or a peer's warning.

**Test.** `DoctoredEndings` in the checker's `test_endings.py` has the judge's half. No test stages the recorder's half, since the witness's wait ends with time.
