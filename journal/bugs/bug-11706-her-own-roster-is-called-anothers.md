# Bug 11706: an admin was told that her own roster was another admin's

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

The daemon was paused while an admin signed a roster. She saw "No answer came", and signed again once it ran. The page said "Another admin has changed the roster meanwhile".

**Cause.** The page looked the result up only at the moment when the answer was lost. The first try went through after that.

**Fix.** Once an answer has been lost, the page looks the result up after each later failure too. That goes for revocations as well.

**Cost.** None.

**Test.** "an admin who signs again after a silence" in `own-answer.test.js`.
