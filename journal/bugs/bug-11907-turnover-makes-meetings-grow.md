# Bug 11907: ordinary turnover makes the cost of a meeting grow with the store

Status: fixed.

**Found by** an independent check of the limits, on real daemons of release 0.3.0.

With 1,200 retired devices of 7 revoked subkeys each, a meeting that moved no fact took 154 KB, against 2.4 KB without the retirements. With 10,000, a meeting of two facts cost a depot 2.2 s. Revocations still crossed within 0.6 s.

**Cause.** A retirement leaves the device's revocations unattached, and a device that joins later never gets them all. `HeardPages` is only in memory, so their pages cross again after each start. Each change drops the offer, and every concurrent meeting rebuilds it from all unattached revocations. [Bug 145](bug-145-a-flood-of-names.md) has a like effect, but needs a thief.

**Fix.** [Bug 12300](bug-12300-turnover-makes-meetings-grow.md) is the same bug, and has the fix. [Bug 12301](bug-12301-a-change-still-costs-a-round.md) is what is left.

**Test.** `test_it_stays_short_after_a_restart` in `processes/converging/test_turnover.py` has lost its mark. It showed the 154 KB with 700 retired devices. The processor time has no test.
