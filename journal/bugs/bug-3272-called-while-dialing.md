# Bug 3272: a Bluetooth app that was called while it dialed never dialed again

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

An app of `clients/bluetooth` dialed an address that had just changed, and a third phone called it. Once that had happened to two apps, a revocation did not cross between them in 75 s.

**Cause.** Bumble's `connect` returns the next connection of any kind. The app took the caller's for its own. The controller went on trying, and refused every later attempt.

**Fix.** `Radio._connect` waits for the end of its own attempt, and cancels that when its time is up. It waits for the cancellation too, whose event would end the next dial in the same way. Giving up as soon as somebody calls is shorter, but any stranger could then stop every dial.

**Tests.** `clients/bluetooth/tests/test_radio.py`.

**Cost.** None. A dial of an address that has gone still takes its 10 s, so among five apps a revocation took 1 to 22 s. Bumble still logs an `InvalidStateError` when two connections come at once.
