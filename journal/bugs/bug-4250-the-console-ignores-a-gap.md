# Bug 4250: the console says "No rosters are in conflict" on a partial device

Status: fixed

**Found by** reading the console against the API. **Fixed.**

The API's lists say by `gap` that another device may show more. The console did not read it. So a partial or new device said that no rosters are in conflict, and a compacted one showed nobody to rescue, with no caveat.

The lists of conflicts, of devices to rescue, and of every search now carry the API's reason. It costs one more call on the device's page, and no refusal.

Two tests in `browser/lacking-facts.test.js` show it, and failed before.
