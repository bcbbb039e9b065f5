# Bug 2023: the radio named an enrollment that the hearer lacked

Status: fixed

**Found by** an independent check of the clients. **Fixed** for broadcasts. `datagram make` still gives only the short form.

A depot was out of reach while an admin got a deputy. The deputy revoked her. All 12 frames reached the depot, which took none and went on trusting her.

**Cause.** One form served all repeats, and it named the deputy's copy of the enrollment.

**Fix.** If the sender holds several enrollments of the key, every second repeat is the whole revocation, [in pieces](bug-2403-too-long-for-the-radio.md) if need be.

**Test.** `a_second_sponsors_revocation_reaches_a_hearer_that_knows_only_the_first`.

**Cost.** For such a key, six of the twelve sendings take at least 235 bytes instead of 106.
