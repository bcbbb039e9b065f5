# Bug 6700: open TLS and SSH connections outlived a revocation

Status: fixed

**Found by** a review of what users need. The manual admitted it.

## How it showed

A thief who had logged in before the revocation arrived stayed in for as long as he liked. An app could not mend that by asking again: a stale device answers `stale` even for a key that it knows to be revoked.
So it either missed revocations, or ended everybody's connection at each restart.

## Fix

`Device::must_disconnect` asks the opposite question, which needs no agreement: has this device seen the key's end? It is true for a key that is revoked or cut off, also by a revocation that the disk has declined.
`meetsync_tls::OpenConnections` asks it after each change, and `meetsync ssh-session`, a hook for `pam_exec`, asks the daemon each second.

| option | why, or why not |
| --- | --- |
| end on anything but a yes | Each restart and each lapse of freshness would end all connections |
| end on a roster's removal too | A roster can be undone, and a stale device cannot judge one. To end a member's connections, revoke it |
| poll `explain` | It misses declined revocations, and a cut-off key that a compaction has turned into an unknown one. So a fresh no for an unknown key ends connections too |
| a hook in shell | It would need a parser for JSON and for SSH keys, and could signal a process id that was reused. The command holds a pidfd |
| watch every login | The operator's own key is unknown to the network, so the other way in would be ended. The hook takes the accounts to watch |

## The second opinion

| attack | outcome |
| --- | --- |
| A leaver's revocation arrives before a handover's copies | Those keys are cut off, and are disconnected. They can connect again once they are trusted |
| A thief has a key revoked whose name is another's | A name is the first 8 bytes of a key whose revocation was verified, and counts only while no disk has room for that. Such a match already stops every yes for the other key |
| A session is resumed after the close | Both configurations turn resumption off. The test's client would resume, and is refused |
| The user steers the hook, which runs as root | `pam_env` can read the user's own file, so the hook's line goes before it. The device's folder must not belong to a watched account |
| Several keys in one login | Any of them ends it |
| A read fails | It is an error, the connection stays, and both ask again |

## Tests

`library/device/open_connections.rs`, `cli/tls_connections.rs` with real TLS, and `cli/ssh_sessions.rs` with a real sshd on loopback. That sshd has its own accounts and PAM service, in a mount namespace of its own.

## What it does not do

A process that the login has started, and that ignores the hang-up, runs on. A key that is still trusted by another chain keeps its connections. The hook needs Linux 5.3.
