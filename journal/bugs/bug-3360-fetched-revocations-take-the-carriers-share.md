# Bug 3360: old revocations that a device fetched left no room for new ones

**Found by** an independent check of what crosses in meetings. **Fixed.** The fix of bug 771 bred it.

A partial phone under repair called a carrier twelve times, and fetched its old revocations of subkeys. Twenty tablets were then revoked. The carrier's share of the home was used up, so the phone kept only their names, and a third device that met it trusted 15 of them after the repair.

What is fetched now has a share of its own. The test is `what_it_has_fetched_leaves_room_for_the_carriers_news`, and the case on real processes passes again.

That share holds more, so bug 771's marked test of 600 passes, and one of 1,200 has the mark. The test of the bound now offers 900 in two meetings, and allows under 900, where it allowed under 700. Nobody else has tried to break this correction.
