# Bug 2725: the console does not read a transparent code in a middle shade

Status: fixed

**Found by** [a check of the fixes to the console and its input](../checks/console-fixes-checked.md). **Fixed.**

The fix of bug 2714 lays a picture on grey, where a grey or coloured code does not show. A photo in which no code is found is now tried on white too.

The test of a transparent ground in `browser/telling-truly.test.js` has a grey code for it. The cost: a photo with no code takes twice as long to refuse. The camera's frames are tried once.
