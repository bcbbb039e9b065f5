# Bug 11510: a server with `keep` never ended the login of a cut-off key that it had dropped

Status: fixed.

**Found by** an independent check of the clients, under a real sshd.

**How it showed.** A member was logged in, and her admin was revoked. The server lost her enrollment by `compact` or a wipe before the hook asked again. Her login then went on for good. A whole server that met only partial devices did the same.

**Cause.** `must_disconnect` ended an unknown key's connections only once the device could deny that key. That needs a complete meeting, which a partial side never has.

**Fix.** The key was let in, so the store once had its enrollment. A compaction drops only enrollments that are cut off, and catching up after a loss brings back the others. So an unknown key must disconnect whenever the device has caught up, unless its enrollment is awaited. That also holds while the device is stale.

| option | why not |
| --- | --- |
| End an unknown key's connections always | Each wipe would end all of them |
| Return the chain with each yes, and take it back in `must_disconnect` | It is exact, but changes the interface in four languages, and does nothing for an app that is not changed |
| Wait for an agreement on all that the device keeps | A stale server, and a whole one among partial devices, would still keep the login |

**Cost.** After a loss, an honest login ends if the device has caught up without its enrollment, because every copy was lost or its subtree was full. That key cannot log in then either. The answer is also true for a key that the device never knew, such as another scope's subkey on a partial device, so the manual says to ask only about keys that were let in.

**What is left.** A wiped server that has not caught up ends the logins of revoked keys, but cannot tell a cut-off key from an honest one.

**Tests.** The last two in `library/device/open_connections.rs`.
