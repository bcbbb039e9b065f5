# Bug 11803: a small revocation that was posted in chunks waited behind large uploads

Status: fixed.

**Found by** an independent check of the API. Beside two stalled uploads of 9 MiB, a revocation of 1,125 bytes with `Transfer-Encoding: chunked` took 29.6 s.

**Cause.** A chunked body of facts was charged 16 MiB before any of it was read. Chunked bodies of other requests were never charged.

**Fix.** Every chunked body is read until it ends or reaches 64 KiB. Only then does it wait for room.

**Test.** `a_small_body_in_chunks_does_not_wait_for_large_ones_and_a_large_one_arrives_whole`.

**Cost.** A large chunked body holds its first 64 KiB while it waits. Any chunked body must now send that much, or end, within 30 s, and a large one waits for room whatever its endpoint.
