# Bug 5101: a second sponsor took a guardian that it knew to be revoked

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.** The fix of bug 4252 left it.

An invitation proposed a guardian, which was then stolen and revoked. A member answered with `join --keep-key`, and was enrolled. The stolen tablet then revoked her for good.

**Cause.** Guardians were checked only for an unknown key, but a known key's consent can name new ones.

**Fix.** The review of a request now has `fallen_guardian`, and every way to enroll goes by it. `Device::consent` checks too, since the consent alone gives the right. Only the very guardians and quorum of one of the key's enrollments are not checked, so a handover still works.

**Tests.** `test_fallen_guardians.py`.

**Cost.** Such a device needs another invitation. Nothing in a meeting.

An independent check reran the first case, and one with a revocation that the disk had declined. Both are refused. It found [bug 5461](bug-5461-the-judge-of-a-fallen-guardian.md).
