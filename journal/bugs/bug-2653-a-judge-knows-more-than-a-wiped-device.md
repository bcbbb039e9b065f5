# Bug 2653: the history checker demanded a reason that a wiped device cannot know

Status: fixed

**Found by** an independent check of the judges, when `test_real_run` failed. The fix of [bug 2021](bug-2021-a-wiped-app-gives-up-an-admins-key.md) bred it. **Fixed**, in the judge.

A device below a revoked admin was wiped, and refused four questions as `not_caught_up` before its link came up. The judge demanded `excluded`, since no enrollment of the whole run could restore that key. The device cannot know that: its store may have held a handover. The contract's judge passed the same record.

The judge now allows that reason if the device has lost its store, its own key is not revoked, and no trusted peer has refused a call of this run. **That is looser than before**, by that case. The record that had failed passes, and `test_wiped_and_cut_off.py` has a case just outside each condition.

An independent check found that wider than needed: any earlier damage counted, in every later run. The excuse now ends with a run whose last status says that it has caught up.
