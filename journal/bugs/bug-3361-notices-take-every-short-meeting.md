# Bug 3361: a partial device's notices took every short meeting

Status: fixed

**Found by** an independent check of what crosses in meetings. **Fixed.** The fix of bug 1721 bred it.

With 300 notices of its own outside `keep`, each idle meeting took 46 KB instead of 2.5, and a new subkey did not cross in six meetings of 3 s.

A meeting now sends 16: the latest eight, and eight that it draws anew. So an earlier one can take many meetings. The test is `many_such_notices_cross_a_few_in_each_meeting`, and the case on real processes passes again. Nobody else has tried to break this correction.
