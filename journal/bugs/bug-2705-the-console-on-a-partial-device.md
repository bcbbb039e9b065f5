# Bug 2705: the console says false things of scopes that are not kept

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

On a partial device the page took "I hold none" for "there is none" in five places.

| it said | it says |
| --- | --- |
| "No other device is affected", and "This device is stale" under "Fresh" | that it may lack facts, and why. Counts are "at least" |
| "Nobody may act for this team", also on a new device | that the roster is not known here |
| a region has "0 teams", and its bulletin is overdue | "Not kept here", and it is left out of the counts |
| "No team has that in its name" | the same, below a note that only some scopes are kept |
| "Fresh", while it refused about its own team | "Partly stale" |

The API had said enough all along, in `stale`, `keep` and `answers_own_team`. The test of a partial device in `browser/lacking-facts.test.js` shows each. The fix costs nothing.
