# Bug 12907: one stolen admin crowded other regions out of a root's bulletin

Status: fixed.

**Found by** an independent check of the change for bug 4260, which bred it. It was in no release.

**How it showed.** One region had retired 3,300 devices. A stolen admin of another revoked 1,300 keys whose enrollments nobody held. A depot with `news_within` then refused 921 of 1,500 honest members.

**Cause.** Such keys got up to 1,024 places ahead of the enrolled ones, and a root's bulletin had not grown.

**Fix.** In a root's bulletin those places come on top of its room.

**Test.** `a_thiefs_made_up_keys_take_no_place_of_another_region_in_a_roots_bulletin`.

**Cost.** A root's bulletin can have 4 KB more. A coordinator's cannot grow, so thieves of her own region can still take 1,024 of its 8,192 places.
