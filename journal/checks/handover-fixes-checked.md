# An independent check of the handover's fixes

It covered the fixes of bugs 2751 to 2759, on the real program, and ran each find on 0.2.0 too.

| bugs | origin | state |
| --- | --- | --- |
| 2770, 2771, 2774, 2775 | bred by those fixes | fixed |
| 2773 | an incomplete fix | fixed |
| 2772 | bred | open |
| 2776, 2777 | older | open |

Eight of the nine original cases no longer show. That of bug 2758 does, which is only partly fixed.

Fifty random stories had five admins edit one roster around a handover, after which two recovered. None let a removed member in or split the verdicts. Four shut out a member who had last been added, on 0.2.0 as well. That led to bug 2776.

With a key in ssh-agent, `join` and `rescue` refuse as they should, and their cure works. A daemon with the passphrase meets and moves after its agent has ended.

Those fixes only added tests. They changed no existing test or judge.

Not tried: kills and full disks during a recovery, rosters signed by the program of 0.1.0, the bindings, and the console in a browser. Nobody else has yet checked the corrections.
