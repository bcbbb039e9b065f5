# Bug 2606: seventeen full subtrees make every meeting `cut`

Status: fixed

**Found by** an independent check of the core, on real daemons of 0.2.0. **Fixed.**

A stolen coordinator fills the subtrees of 17 puppets. Every meeting between honest devices then ran to its end, but was reported as `cut`, named no subtree, and made `meet` exit with 1.

`MeetingProgress::unsettled` gave up beyond 16 subtrees. If all that is unsettled is full, it now names the busiest subtree above them instead, as the list of full subtrees does. Other meetings are reported as before.

It adds no refusal. The report can name a subtree of which only a part is unsettled. Seventeen thieves directly below one root still give `cut`.

The test is `test_seventeen_do_not_make_a_meeting_cut`.
