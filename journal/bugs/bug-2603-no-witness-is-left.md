# Bug 2603: a device that has kept a copy needs its operator if no whole witness is left

Status: open (stop). A device that has lost its store must catch up from a confirmed device that keeps at least as much as it does. If no such device is left, it answers nothing. Provision one device from a snapshot, or declare one current.

**Found by** the simulator and the history checker, once [limit C needed the loss of every copy](../decisions/narrower-excuses.md). **Open.** It breaks promise 10.

A device that has lost only its store must catch up from a confirmed one. If all that it can reach have lost facts too, or keep less than it does, meetings never end that. A device that has lost nothing has no witness among them either.
All refuse until a person provisions one, or declares it current. No answer is wrong.

The simulator's fleets have two to six devices and many faults, so it is common there. On real processes it showed in one of three short runs of 0.2.0: a wiped coordinator among partial devices.

The brief forbids the plain fix, since a node with an old disk may not vote before it has caught up. A narrower one [was tried](#an-attempt).

The marked test is `a_device_that_has_kept_a_copy_needs_no_operator`.

## A run of real daemons, traced

In a run of the part `handovers`, faults took the past of all five whole devices, and the partial ones could catch none up. The recorder provisioned a coordinator from the founder's snapshot. The other four caught up from it within two seconds, but doubted the founder's branch, in which that one witness lay.
So a second device, which had lost only its store, was provisioned too. That is this bug, followed by [2602](bug-2602-witnesses-of-one-branch-need-an-operator.md).

## An attempt

A wiped device whose second copy is whole has forgotten no revocation, and can name its lost rosters. [This patch](bug-2603-wiped-witnesses.patch) lets such a device be a witness before it has caught up, while `TRY_2603` is set. These are seeds 0 to 99 with `--at-home`, under the contract's judge:

| | as it is | with the patch |
| --- | --- | --- |
| breaches that are blamed on this bug | 45 | 36 |
| seeds in which an open bug breaks a promise | 49 | 44 |
| failed seeds | 0 | 5 |

All five break promise 6: a device answers on the word of one that has not caught up. They were not traced to a wrong verdict. But the second folder does not name enrollments, so devices that have all lost one would deny a key that they had trusted. The patch removes a fifth of the stops for that, and was rejected.

A safe cure would be a new state, in which a device says yes for the chains that it holds and denies nothing. That was not built.
