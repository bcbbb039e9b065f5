# Bug 1523: the fleet view made up damage

Status: fixed

When a repair loses an enrollment, the facts below it wait for it, but their records are not marked as pending. The fleet view went by that mark, missed the enrollment, and reported the store as damaged.
Each look then stopped all answers until another repair and a meeting, and the console looks every 5 s.

The history checker found it by chance, since its recorder now finds bulletins through that view. The view now uses the store's own test of which record took effect.

The test is `test_facts_whose_enrollment_a_repair_has_lost_are_left_out_until_it_is_back`.
