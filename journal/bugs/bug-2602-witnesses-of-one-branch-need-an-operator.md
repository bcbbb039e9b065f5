# Bug 2602: after a boot, witnesses of one branch leave a device needing its operator

Status: open (stop). After a boot, a device needs a witness from another branch of the tree before it answers about its first witness's branch. If all the witnesses in reach lie in one branch, those refusals do not end. Run `declare-current` if the device was not restored, or set `never_restored` beforehand.

**Found by** the simulator, once [a power cut no longer excused an operator](../decisions/narrower-excuses.md). **Open.** It breaks promise 10, which lets only limit C need one. The manual has long said that two devices alone refuse about each other after each boot.

A boot looks like an image that was put back. So the device waits for a second word on each key of its witness's chain. If one key is at or above all the witnesses that it can reach, none ever comes, and it refuses about that branch until `declare-current`.
With the simulator's smallest caps it also happens when the device has room to remember only such witnesses.

No fix was tried. These two histories look alike to it, though nobody else has checked that: it was booted, and meets an honest neighbour; it heard of that neighbour's revocation, was put back from an image, and meets the thief. `never_restored` tells them apart, where a device has such a folder.

The marked test is `witnesses_of_one_branch_need_no_operator`.
