# Bug 1520: a coordinator's daemon hardly ever signs a bulletin

Status: fixed

To save a thread for each meeting, the daemon skipped its unasked signing whenever the caches showed a single enrollment of its key: there is then no handover to follow.
Bulletins were added to the same job at the same time. A coordinator has a single enrollment, so it signed only when those caches happened to be cold. With the root in its safe, a depot with `news_within` would have refused the whole region.

Every test of a real daemon had a root sign, and the fault tests had bulletins off. An independent check found it by reading the job.

The shortcut now also asks whether the enrollment is a coordinator's. The test is `test_a_coordinator_signs_for_its_region_while_the_root_is_in_its_safe`.
