# Bug 4253: the guide's way back from a total loss left most branches refusing

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

The guide said to provision two devices and to declare one current. If that one lay under the root that had signed the snapshot, the other had the word of only one branch, and four of seven devices refused for good.

The program was right, and the guide wrong: both must be declared. `test_total_loss.py` reads the number from the guide, and fails with the old one.
