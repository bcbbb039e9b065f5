# Bug 11703: the console's history made claims across missing versions

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

On a partial device, an admin who had only removed one member was said to have added the others.

**Cause.** The library compared each roster with the next lower one that was held. That is bug 11415.

**Fix.** Where the library says that the change is not known, the page says so too, and shows whom the roster lists.

**Cost.** None.

**Test.** "a history makes no claim across versions that are missing" in `own-answer.test.js`.
