# Bug 6606: the console misnames what has happened

Status: fixed

**Found by** an independent check of the operator's tools, on 077a285c. **Fixed.**

| where | it said | it now says |
| --- | --- | --- |
| the first page, with `keep` | "Earlier keys that are still trusted", with none, for good | nothing. A whole device that could not finish the search says so in one line |
| a search, with `keep` | "No team has that in its name" | that other teams are not kept here |
| a removed member's page | only "Trusted" | that it may not act for the team of its scope. If that scope has no roster, that trust alone lets it act for none |
| after a rescue | "Earlier keys that are not revoked" | that the old key stays cut off |
| revoking any admin | "An admin who has moved has a new key" | that only if a move is known, with the key. Otherwise one quiet line, since a move may be unheard of |
| an expired link | "The device does not answer" | that it has expired. The page learns the link's time when it loads |
| another admin's request | "No code was read" | that the code cannot be used here, and why |
| an undone edit | "Two admins changed a roster at once" | that a later roster has undone a change |

The tests are in `true-statements.test.js`.
