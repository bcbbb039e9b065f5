# Bug 1508: a thief's share of a partial device is that of the largest network

Status: open (cost). A stolen team admin can put 748 MB of junk on a partial device that keeps her team, where a whole device takes 91 MB. Revoke her, and run `compact`.

**Found by** [an independent check](../checks/partial-check.md#what-a-thief-costs): 748 MB, where a whole device took 91. **Open.**

A whole device allows a team 64 MB, or 4% of what the rest of its store costs if that is more. A partial device cannot see that rest, and assumes 15 GB.

The facts of the world of 3 million were measured to cost 1,428 MB. The share passes the floor at 1,600 MB, which is 3.4 million facts, or 18 days of growth later.

| option | why not |
| --- | --- |
| Use the floors alone | After those 18 days, a phone would be full before a whole device is. It would decline a busy team's honest rosters, and refuse about its own team |
| Assume a smaller network | The same, only later: any figure below 15 GB fails before 30 million facts |
| Go by the number of members, which it does hold | The store grows with time, while the members stay as many |
| Go by the charter's age | A wrong clock, or a large import, would change what is stored |
| Have whole peers tell their size | It needs a message and saved state, and the thief, who has to meet the phone anyway, would say the largest |

None was built. The flood stays bounded, and reaches only the phones that keep the thief's scope.

## On the real program

Still open. With `team_allowance_bytes = 200000`, a whole device stopped short of a thief's 1 MB of rosters, and a partial one took all. So the setting cannot lower a phone's share either. The marked test, in `test_a_thiefs_share.py`, has that size. The 748 MB were not measured again.

## Two histories

A phone keeps a team, and a peer sends it 500 MB that the team's admin has signed. In one history the network has 15 GB, whole devices have taken it all, and the last of it is a removal. In the other the network is small, and the admin's key is stolen. The phone holds the same admins and devices in both, and a thief can say of the size whatever an honest depot would.
If it declines in both, the honest team is refused on every phone although no whole device warns of anything: that is [bug 3320](bug-3320-a-partial-device-refuses-in-a-large-network.md). Only a size that a root has signed would tell them apart, which needs a new kind of fact, and was not built.

**An independent check of those histories,** by reading: the phone cannot tell them apart, but that does not force the 748 MB. While bug 3320 is open it refuses about the honest team whether it takes those facts or not, and `allowance raise` ends that in both cases.
