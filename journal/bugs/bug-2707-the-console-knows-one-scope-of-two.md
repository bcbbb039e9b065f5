# Bug 2707: an admin of two teams can use the console for only one

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

The page said "This device can add only to north/water", and had no "Edit the roster" for the other team. `enroll` worked.

`ownPlace` read only the best enrollment. It now reads all live chains. "An admin of two teams adds to both", in `browser/telling-truly.test.js`, shows it. The cost is one more local request for each view.
