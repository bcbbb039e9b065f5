# Bug 11917: `hear_datagram` of the library and the bindings joins no pieces

Status: open (stall). An app of the library or the bindings that passes packets to the device's `hear_datagram` never gets a revocation that is sent in pieces. Each call only says that it was a piece. Create a broadcast, and pass the packets to its `hear`, which joins them.

**Found by** the fix of [bug 11522](bug-11522-the-api-joins-no-pieces.md), which mended only the local API.

**Cause.** Only a `Broadcast` remembers pieces between calls.

**Not fixed.** No fix has been attempted yet. The device could keep the pieces for all callers. Several tests use `hear_datagram` to stand for a hearer of release 0.2.0, and would need another.

**Test.** `a_device_joins_pieces_without_a_broadcast_of_its_own` in `meetings/revocations_cross/datagrams.rs` is marked.
