# Bug 2757: `join` ended a daemon that took its encrypted key from ssh-agent

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

`join` and `rescue` restart the daemon with a fresh encrypted key. No agent holds that, so a daemon with no passphrase file and no terminal exited.

The daemon's status now says `lacks_passphrase`, and both commands then refuse before anything is revoked or erased. They say to stop the daemon, and to replace the key in the agent. Loading the new key for the owner would drop the lifetime or confirmation that she gave the old one. The old key stays in the agent until she removes it.

Test: `test_a_move_does_not_end_a_daemon_that_could_not_open_the_new_key`. Cost: one refusal, where the daemon would have died.
