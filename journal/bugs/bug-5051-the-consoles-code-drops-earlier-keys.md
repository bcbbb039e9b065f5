# Bug 5051: the console's code for one tablet dropped its oldest keys

Status: fixed

**Found by** an independent check of the clients and the console. **Fixed.**

A tablet had moved three times. The page revoked all four keys, but its QR code had room for three, and it offered no other. A depot that knew the tablet by its first key still trusted it.

**Cause.** The page divided only the named keys among its codes, and ignored what the export had left out.

**Fix.** It first asks for the whole list, with the earlier keys. Each code shows the keys that it really holds, and "Next code" is offered until none is left.

**Test:** `the codes for one tablet hold all its earlier keys`, which failed before.

**Cost.** One more call to the daemon, and more codes to scan.

A second check reran the case in Chromium.
