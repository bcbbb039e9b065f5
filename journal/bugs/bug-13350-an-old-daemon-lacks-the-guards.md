# Bug 13350: under an old daemon, a new command let a removed member in

Status: fixed.

**Found by** an independent check of the operator's tools.

The program was upgraded, and the daemon of 0.3.0 still ran. `roster sign --version` with a version that was taken signed without a question, and a removed member was allowed again.

**Cause.** The guards are in the library, and so in the daemon. The fix of [bug 11402](bug-11402-a-named-version-lets-removed-members-in.md) has the command ask only if the daemon refuses, which 0.3.0 never does. No fix bred the hole, but that one does not reach it. The same goes for an edit while a roster is lost, a rescue on a store that has lost facts, the disputed members of `handover recover`, the room for a takeover, and `declare-current` after a wipe. Only `status` compared the two programs.

**Fix.** Commands reach a daemon in one place. For those that can let a key in or that take the operator's word, that place first reads the daemon's release from its description of the API, and refuses another release. `commands/daemon_release.rs` lists them. Revoking, importing, exporting, meetings and questions make no such request. `roster remove` is among those refused, since 0.3.0 would edit the roster below a lost one.

**Cost.** Between an upgrade and the daemon's restart those commands refuse. Each makes one more local request. An old daemon still answers questions, and serves its console and its API, with the bugs of its release. Two builds of one release are not told apart.

**Test.** `nothing_unasked/test_old_daemon.py`, against the real daemon of 0.3.0.
