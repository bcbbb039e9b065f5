# Bug 11514: the documented PAM line locked every account out once the program was gone

Status: fixed.

**Found by** an independent check that followed other systems' bug reports.

**How it showed.** After the package was removed, or replaced by release 0.2.0, the operator's own login failed too.

**Cause.** The line was `required` for all accounts, and only the program spared the others.

**Fix.** The manual has two lines. The first runs the hook. The second counts only if that fails, and refuses only the team's accounts. A test of the account ahead of the hook would also have worked, but a slip in it would [switch the hook off](bug-11511-a-list-of-accounts-switches-the-hook-off.md) in silence.

The first line also has `type=open_session`. Without it PAM runs the hook again when the session closes, as root, and by then with the variables that `pam_env` has read from the user's own file. That was found by reading.

**Cost.** A server that has the earlier line keeps both faults until someone changes it.

**Test.** `the_documented_lines_refuse_only_the_team_if_the_program_is_gone_or_fails` in `cli/ssh_sessions.rs`. All tests there now take their PAM lines from the manual.
