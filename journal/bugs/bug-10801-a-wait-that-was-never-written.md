# Bug 10801: a wait for a whole witness is lost with the manifest

Status: fixed.

**Found by** two independent checks. After a peer of release 0.2.0, a device with `keep` waits for a witness that keeps the other scopes. It forgot that if it could not write the wait down before a restart. [On real daemons](../checks/check-of-release-0.3.0.md) it also forgot it with a wipe, or an old copy of its store. It then took another phone as its witness, and could allow a member whose removal only the old device held.

**Cause.** Only the manifest had the wait. A first fix tried a failed write again, which did not help if the restart came first.

**Fix.** The gap's marker is an empty file in each folder, which is made in advance and only renamed. While the device waits, the marker's name has a hash of the waits. A start that finds another hash than that of its manifest waits for all heads, on behalf of an unknown peer. One bit would not do: the manifest may hold an earlier wait, which a revocation ends sooner than the lost one.

| weighed | why not |
| --- | --- |
| Wait after every start, or after every wipe | It refuses in fleets that have no old device |
| A copy of the waits in the second folder | It needs a free block, and is one more file to move and unite |
| Open a real gap | It stops the device's own teams too |

The wait is still lost if both folders are, or if neither can rename a file. A whole device forgets the removal itself in those cases. What is left of the wrong yes is [bug 9900](bug-9900-an-old-depot-keeps-a-removal-to-itself.md).

**Tests.** `a_wait_that_could_never_be_written_outlasts_a_restart` was marked. It and the four behind it in `uncompared_heads.rs` hold the fix.

**Cost.** A rename and a sync of each folder whenever the set of waits changes, but not when the same peer renews one. A device that never waited refuses nothing more. One that did, and then loses its store or is killed between the rename and the manifest, refuses about all other scopes until a whole witness or a period. The revocation of the peer does not end that.
