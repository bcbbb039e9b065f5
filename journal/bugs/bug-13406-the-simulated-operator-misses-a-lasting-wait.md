# Bug 13406: the simulated operator misses a wait behind another reason

Status: traced: a mistake of the simulator, not mended

**Found by** seed 132017899 with `--at-home` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `DevicesConverge`: at rest, and after a period, a device still refused a key as `fact_awaited`.

**Cause,** shown by prints. After a flood the device awaited more revocations below one sponsor than it could name. That wait has no time limit, and needs the operator's declaration. The simulated operator looks for it only in the status, which gives one reason. This device was also unconfirmed, so its status said that, and the operator never declared. A person who reads only `status` would miss the wait too, until the first reason is gone. The refusal of the question itself names it.

**A likely fix.** `too_many_to_name` should read the refusals of questions.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
