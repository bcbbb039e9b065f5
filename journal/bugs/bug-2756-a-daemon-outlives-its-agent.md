# Bug 2756: a daemon could not revoke once its ssh-agent had restarted

Status: open (stop). A daemon that has its key only from ssh-agent signs nothing once the agent's socket has changed, as after a new login. Restart the daemon.

**Found by** an independent check of the operator's tools. **Partly fixed.**

The daemon keeps the socket of its start. After a new login `revoke` failed, and said to start the agent, which did not help.

A daemon that was given the passphrase now signs with the secret that it holds if the agent is gone. An agent that refuses is still obeyed. Any other daemon names the socket and a cure that works: start the agent there, or restart the daemon.

**Open:** until then that daemon signs nothing, and its bulletins and handover copies fail with only a debug line. To find the next agent it would have to take a socket's path from its clients.

Tests: `honest_refusals/test_agents.py`, where `test_a_daemon_finds_the_next_agent` is marked.
