# Bug 2702: a guardian who lacks a key's enrollment cannot agree in the console

Status: fixed

**Found by** an independent check of the clients, on release 0.2.0. **Fixed.**

A spare tablet that had met nobody since an admin's enrollment scanned a petition, and got "This cannot be done". `meetsync cosign` agreed to the same petition.

Every step towards a revocation waited for `whatFalls`, which threw if the preview failed. It now shows the whole key and says that it cannot tell what would fall. That covers revoking, agreeing, taking an answer and a paper.

"A guardian agrees to revoke a key of which it has not heard", in `browser/lacking-facts.test.js`, shows it. The fix costs nothing.
