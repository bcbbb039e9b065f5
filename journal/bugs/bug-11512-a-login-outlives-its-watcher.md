# Bug 11512: an SSH login was never ended once its watcher had died

Status: fixed.

**Found by** an independent check that followed other systems' bug reports.

**How it showed.** Root stopped the program by its name, which also hit the hook's watchers. The daemon was started again, a key was revoked, and its login went on.

**Cause.** Nothing missed a watcher.

**Fix.** The watcher holds both ends of a pipe that signals the connection's sshd (`O_ASYNC`, `F_SETOWN`, `F_SETSIG`). However the watcher dies, the kernel closes one end first, and sends sshd SIGTERM.

| option | why not |
| --- | --- |
| A signal handler | It misses SIGKILL, a lack of memory and a crash |
| A second process that waits for the first | It has the same name, so both are killed together |
| A service that keeps the list of logins | It is one more thing to install, and can be killed too |

**Cost.** `killall meetsync` ends all watched logins. A restart of the daemon ends none. The program has one more `unsafe` call, since no safe wrapper of these three commands exists among its dependencies.

**Test.** `a_login_ends_when_its_watcher_is_killed` in `cli/ssh_sessions.rs`.
