# Bug 13408: the first meeting after a restart reads much, after a flood of revocations

Status: open (cost). **Many reads after a restart.** A device that holds over a thousand unattached revocations made 60,000 reads in its first meeting after a restart, for 2 KB received. It was seen once, in the simulator, and its time was not measured. No answer was wrong.

**Found by** seed 132005800 with `--bulletins` in [the last run before release 0.4.0](../checks/seeds-before-0.4.0.md).

**How it showed.** `Work: root-2: it made 59853 reads for 2164 bytes received and 0 served, and holds 2493 facts`. The judge allows 4 reads for each byte and 20 for each stored fact, and this was about 1% more. The judge of the contract passes the seed. The device held 1,153 unattached revocations, and its caps for those were the usual ones.

**Cause,** from a sample of one read in 997. The meeting built the list of unattached revocations (`finish_pass`), and walked the dead keys for an inquiry (`dead_keys`). A restart empties the memory of both. It then walked the revoked keys for the check that ends the swap. Each of those passes over the same flood. Whether a fix of this release bred it is not known. It is not [bug 10404](bug-10404-a-wiped-device-reads-much-in-an-idle-meeting.md), whose device held 14 facts.

**Not attempted.** The release was frozen. There is no marked test either. The seed replays on `c467e5f7`.
