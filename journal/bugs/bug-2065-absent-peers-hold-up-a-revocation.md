# Bug 2065: peers that have just left hold up a revocation

Status: fixed

**Found by** an independent check of meetings. **Fixed.**

32 phones left a depot, and a gate got a revocation 10 s late. Each try held one of 16 places, and one of the daemon's turns, until its connection timed out.

An address that has been met and is owed news now needs no place, and the daemon gives a turn only to a peer that has answered. The check's script gives 0.1 s. It costs up to 256 connections at once, within an eighth of the limit on open files. A try that finds no turn connects twice.

Test: `transport/schedule/tests/histories`. See [the rule for dialing](../decisions/news-within-a-bound.md).
