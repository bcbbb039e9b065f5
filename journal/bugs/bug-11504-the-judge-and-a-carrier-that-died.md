# Bug 11504: the judge forgot the revocations of a carrier that died before its next listing

Status: fixed.

**Found by** [repeating the history checker's short run](../checks/repeating-the-real-run.md). Once in 96 fleets, a subkey was refused as `not_agreed` after two cut meetings with its sponsor. That record was not kept, so the cause below fits it, but is not proved to be its cause.

**How it shows.** On real daemons, a sponsor revokes 30 subkeys, and its meeting is cut after 1,700 bytes. The peer has then heard their names, and rightly refuses about them. If the sponsor is killed before a client has read its arrivals, the judge calls those refusals needless. If they have been read, it does not.

**Cause.** For the most that a carrier can have held, the judge took what it had listed.

**A wrong guess.** We had suspected [the sponsor's digest](bug-7201-keys-below-a-carrier-that-are-not-named.md). That needs over 256 revoked keys, and four of these fleets had 72 to 130 in all.

**Fix.** A carrier that died before its next listing may have had any revocation that a client had asked for by then. One that is in force inside a pending notice counts too.

**Test.** The last two in the checker's `test_called_revoked.py`.
