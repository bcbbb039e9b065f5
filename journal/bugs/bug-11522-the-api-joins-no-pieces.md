# Bug 11522: a client that drove a radio through the API never got a revocation that was sent in pieces

Status: fixed.

**Found by** an independent check of the clients.

**How it showed.** Four guardians revoked an admin, which is too long for one packet. A client posted every packet to `/v1/datagram`, as the manual says. Each got `piece`, and the admin stayed trusted.

**Cause.** Only a `Broadcast` joins pieces, and the daemon had one only for its own modem.

**Fix.** The daemon keeps another for the pieces that its clients post. An app of the library or the bindings still needs its own `Broadcast`, as their documentation says. To join pieces in `Device::hear_datagram` would have served those too, but several tests use that call for a hearer of release 0.2.0, which joins none. That stays open as [bug 11917](bug-11917-hear-datagram-joins-no-pieces.md).

**Cost.** Once a client has posted a piece, the daemon holds up to 2,048 unfinished revocations for it, as it does for a modem.

**Test.** `test_a_client_that_posts_each_packet_gets_a_revocation_that_is_sent_in_pieces` in `processes/converging/test_modem.py`.
