# Bug 11700: the guardians' revocation could not be finished after a cancel or a reload

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

A standby admin had collected enough answers, and cancelled or reloaded the page. The same revocation then showed the text "[object Promise]" and no button, so the stolen admin stayed trusted.

**Cause.** `offerPetition` gives a promise only when no answer is missing, and its caller did not await it.

**Fix.** The caller awaits it. A search of the page for other calls of that kind found none.

**Cost.** None.

**Test.** "the guardians' revocation is finished after a cancel", and "a reload", in `own-answer.test.js`.
