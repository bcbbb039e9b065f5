# Bug 11511: a list of accounts switched the SSH hook off

Status: fixed.

**Found by** an independent check that followed other systems' bug reports.

**How it showed.** With `ssh-session --user team17,team18`, as sshd's `Match User` takes it, a revoked key's login went on. A pattern or a misspelt name did the same, and nothing said so.

**Cause.** The hook took any mismatch for another account, which it left alone.

**Fix.** `--user` splits at commas. And the hook watches a login of any other account too, if the device trusts its key. It never refuses such a login. To refuse a name that is no account would have locked the operator out of a server that has the earlier PAM line.

**Cost.** An operator who logs in with a key of the network loses that login when the key is revoked. Her login waits up to 10 s for a daemon that hangs. With a shorter wait than that of `authorized-keys`, a busy server could let a member in and not watch her.

**Tests.** `a_member_is_watched_whatever_slip_the_list_of_accounts_has` and `the_hook_fails_unless_pam_names_the_key_of_a_watched_account` in `cli/ssh_sessions.rs`.
