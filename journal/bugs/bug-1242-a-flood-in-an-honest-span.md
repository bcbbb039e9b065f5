# Bug 1242: honest subtrees shared a span with a flood

Status: fixed

`a_meeting_that_is_cut_inside_a_flood_ends_partial` began to fail once the opening and the receiver's timing had changed. Its traces showed two older weaknesses. The test is unchanged.

| cause | the fix |
| --- | --- |
| A follower that held one item of a flood cut the span just around that item. The rest of the flood then lay in two parts that reached to the ends of the tier. Honest answers took 23 round trips, not 9 | If the leader has more, the follower also cuts around each subtree on the way down. It now takes 8.2 (`a_flood_of_which_the_dialer_has_one_item_silences_no_other_team`) |
| 200 junk members fitted the first sketch of their tier, so none of it was agreed until their 33 KB had crossed | That tier is divided from 160 differing items, as its parts already were. An honest difference between that and a slice takes a round trip more |

We first tried holding a flood's later slices until the members had crossed. That only moved the failure to the other direction.

Each fix acts in one role, so a peer of an earlier release keeps the weakness of its own role.

`only_the_first_question_about_ordinary_facts_is_fine_and_takes_a_whole_tier` pins the figures of the first questions. It now expects 160 for the members, not 256.
