# Bug 11513: a command without a terminal ran on after its key was revoked

Status: fixed.

**Found by** an independent check that followed other systems' bug reports.

**How it showed.** The hook ended the connection of `ssh server COMMAND`, and the command went on writing.

**Cause.** The hang-up signal comes from a terminal. OpenSSH sends none.

**Fix.** Before it ends sshd, the watcher lists the process groups in the sessions that sshd's descendants have begun. It then sends those the hang-up signal. Other logins of the same account get none.

**What is left.** A command that ignores that signal runs on, as on a terminal. So does one that has outlived its shell or its connection. Whoever could log in could have left such a command at any earlier time. A group is signalled by its number, so one that ends in the few milliseconds between could in theory have passed that number on.

**Test.** `a_revocation_ends_that_keys_commands_without_a_terminal` in `cli/ssh_sessions.rs`.
