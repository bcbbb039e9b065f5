# Bug 4262: "Show them all as a QR code" left out revocations

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

The codes had only the revocations that have a card: at most 32, and none whose key has no live enrollment. They now go on with what `export --urgent` would hold, up to 64 KiB, and every revoked key's page offers its code. For that the console may call `urgent-export`, which gives nothing secret.

Test: "the codes also hold a revocation whose enrollment is not held".
