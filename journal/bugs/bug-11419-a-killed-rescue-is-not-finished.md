# Bug 11419: a rescue that was killed was not finished by running `enroll` again

Status: open (stall). If `enroll` is killed between a rescue's enrollment and its roster, running it again signs no roster, and says so. The rescued device is denied until the admin adds `--team TEAM`.

**Found by** a second independent check of the operator's tools, on release 0.3.0.

`enroll --yes` died between the enrollment and the roster. The second run exited with 0. The rescued device was denied, and its nickname still meant the old key.

**Cause.** Only a new key inherits a place and a nickname, and the first run had made the key known.

**Partial fix.** A key also inherits the nickname if only this device has enrolled it, no roster lists it, and it was never taken off the old key's team. It gets the nickname only if it has none.

**What is left.** The facts do not show whether a first run was killed or was told `--no-team`. Giving the place too bred [bug 12100](bug-12100-a-second-enroll-lists-a-removed-device.md), and was undone.

**Test.** `Rescue` in `nothing_lost/test_finishing_a_rescue.py`.
