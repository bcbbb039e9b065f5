# Bug 11419: a rescue that was killed was not finished by running `enroll` again

Status: fixed.

**Found by** a second independent check of the operator's tools, on release 0.3.0.

`enroll --yes` died between the enrollment and the roster. The second run exited with 0. The rescued device was denied, and its nickname still meant the old key.

**Cause.** Only a new key inherits a place and a nickname, and the first run had made the key known.

**Fix.** A key also inherits if only this device has enrolled it, no roster lists it, and it was never taken off the old key's team. It gets the nickname only if it has none. The other checks of a rescue still apply, such as whether the old key was dropped.

**Cost.** The facts do not show whether a first run was killed or was told `--no-team`. So the same request, given again without that option, is offered the place.

**Test.** `Rescue` in `nothing_lost/test_finishing_a_rescue.py`.
