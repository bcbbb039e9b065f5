# Bug 7000: an SSH hook with the wrong folder let a login in, and never ended it

Status: fixed

**Found by** [an independent check](../checks/check-of-the-console-and-open-connections.md), under a real sshd. The fix of [bug 6700](bug-6700-open-connections-outlive-a-revocation.md) bred it.

The PAM line of `meetsync ssh-session` had a wrong `--dir`. A member logged in, her key was revoked, and her connection stayed open. Nothing was logged. The mistake is an easy one, since the hook runs as root, whose default folder is not the daemon's.

**Cause.** The watcher waits while the daemon is down, so that a restart ends no connection. It could not tell that from a folder in which no daemon ever runs.

**Fix.** The hook asks the daemon once before it starts the watcher. If that fails, or the key has been revoked since it was let in, PAM refuses the session. The first login after such a mistake shows it.

**Cost.** A login is refused if the daemon stops between the check of its key and the start of its session. A folder in which another network's daemon runs is not noticed while that daemon is stale.

**Test.** `the_hook_fails_if_no_daemon_answers_in_its_folder_or_the_key_is_revoked` in `cli/ssh_sessions.rs`.
