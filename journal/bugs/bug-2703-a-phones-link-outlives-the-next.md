# Bug 2703: a phone's console outlives the next link

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

The manual says that a link ends with the next one. A phone that had been let in could still revoke after `meetsync console`, since only the endpoint of the same kind was replaced.

`POST /v1/console` now ends both. Only the page's "Open on a phone" keeps its own.

"A phone's link ends with the next link", in `browser/telling-truly.test.js`, shows it. The cost: `console --phone` ends the link on the device itself, too.
