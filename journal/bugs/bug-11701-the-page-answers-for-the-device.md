# Bug 11701: the console gave answers that the device refused

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

| device | the page said | `check` |
| --- | --- | --- |
| partial, about a member who was removed just below a conflict | "It may act for" the team, and "In force" on the older version | refused |
| an admin's, booted, after meeting one teammate | "This device answers about its own team" | refused about that teammate |
| a coordinator's, booted, after meeting a partial device | to stay near a trusted device for longer | said to meet a confirmed device outside that branch |

**Cause.** The page drew conclusions from fields that say less. `explain` and `roster-history` show what the held facts imply, also where the device refuses. `answers_own_team` is about the device's own key and the roster, and not about the members. `partly_stale` has room for one reason.

**Fix.** Where the device refuses, a key's page says that it cannot tell, and why, and no page calls a roster "in force". The claim about its own team is deleted, and `meetsync status` now says what that field means. The pages give the reason for which the device refuses a question about a team, ahead of the one in the status.

Making `answers_own_team` ask about every member was rejected. The status is read for every list, and an admin's would then ask about the members of up to 64 teams.

**Cost.** No question is refused that was answered before. "This device" makes one more request for each refresh, and so does a history.

**Test.** "a partial device cannot tell", "an admin that has booted" and "a coordinator that has booted" in `own-answer.test.js`.
