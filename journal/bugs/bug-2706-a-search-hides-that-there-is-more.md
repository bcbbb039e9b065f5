# Bug 2706: the search for a stolen device lists 20 of 25 in silence

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

Three lists dropped the search's `more`: the stolen device, a guest for a roster, and a key's namesakes. Each now says that there may be more. Such a device is found by its key's digits, or on its team's page.

"The search for a stolen device says when it lists only some", in `browser/telling-truly.test.js`, shows the first. The fix costs nothing.
