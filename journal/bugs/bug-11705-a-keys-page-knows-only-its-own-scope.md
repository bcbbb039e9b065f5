# Bug 11705: a key's page looked only at the team of its scope

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

A driver was enrolled in a region, and listed in one of its teams. His page said "Being trusted lets it act for no team", while `check` allowed him.

**Cause.** The page took a key's scope for its only team. But a roster may list any key.

**Fix.** The device finds the teams whose rosters list the key, or a subkey's sponsor, and the page shows the device's answer for each. The teams that have dropped the key are behind a button, since finding them reads every roster that is held.

**Cost.** Each refresh of a trusted key's page reads every team's roster in force. That was not measured on a large fleet.

**Test.** "a key's page names each team that lists it, or did" in `own-answer.test.js`.
