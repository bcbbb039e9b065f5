# Bug 5052: the console called a handover's consent a revocation

Status: fixed

**Found by** an independent check of the clients and the console. **Fixed.**

The successor scanned a consent, and read "The revocation is in force here". A consent travels as a bundle, and the page took every bundle for revocations.

A bundle that revokes nobody now has steps of its own, which say whether it was stored, was refused, or waits for its signer's enrollment.

Test: `a handover's consent is not called a revocation`, which failed before. It costs nothing.

A second check reran the case in Chromium.
