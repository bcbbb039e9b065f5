# Bug 4480: a full subtree's revocation stays behind after a wipe or an upgrade

Status: fixed

**Found by** [an independent check](../checks/check-of-the-seeds-fixes.md). It is older than the fix of [bug 4370](bug-4370-a-dead-enrollment-keeps-a-revocation-quiet.md), which left it.

A carrier holds a revocation as quiet, since its subtree was full. It is wiped, and provisioned from a snapshot in which a fallen sponsor has enrolled that key. A third daemon has two complete meetings with it, gets the live enrollment from another, and says `trusted`.
The same follows an upgrade, if 0.2.0 took the revocation after the cut-off enrollment. `compact` cured that case.

**Cause.** Only the order of the log told such a record from one that a refused thief has planted. The second copy puts it back behind the enrollment.

**Fix.** The signer now tells them apart too. A quiet record behind an enrollment is offered if its signer was a root, or a live admin or device, when it was stored (`ingest/orphans/list.rs`). Such a key could have brought any paid orphan in a meeting of its own, so no thief gains anything.

**Test.** `and_although_the_carrier_is_wiped_and_gets_that_enrollment_from_a_snapshot`. The upgrade goes by the same rule, and has no test of its own.

**Cost.** A few reads for each such record when the list is made. What a refused carrier hands over beyond its room is now passed on too, if a live key has signed it. No refusal.

**Left at first.** It still stays behind if the key has revoked itself, or the signer's first enrollment has fallen in the snapshot. The store is then the same in two histories: a full subtree left the revocation quiet before the wipe, or the revoked thief of that signer handed it over afterwards. Offering both is [bug 481](bug-481-a-revoked-thief-plants-revocations.md) again. So the kind would have to be stored in the log, the home and the second copy, which is a new format. `even_if_the_key_has_revoked_itself` is marked.

## The rest

Since [format 16](../decisions/format-16.md), the log, the home and the second copy keep whether a quiet revocation came before any enrollment of its key. `even_if_the_key_has_revoked_itself` has lost its mark. That test now also provisions a further device from the carrier's snapshot.

One that an earlier release had already stored behind such an enrollment cannot be told from a planted one, and stays under [bug 481](bug-481-a-revoked-thief-plants-revocations.md). The rule about live signers stays for those.
