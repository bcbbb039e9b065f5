# Bug 6501: a radio's frames were 16 bytes longer than `kiss_max_bytes`

Status: fixed

**Found by** an independent check on real daemons. A LoRa modem that drops frames of over 255 bytes never sent a revocation by two guardians whole, with the setting at 255.

**Cause.** The setting bounded the datagram, and the AX.25 header came on top.

**Fix.** It now bounds the frame, and its default is 255 in place of 256. The usual revocation still goes whole in one frame, of 251 bytes. The default of `datagram make` was Meshtastic's 233 bytes, of which the check found only 231 usable, and is now 231.

A second setting for the frame was not added: whoever reads a modem's limit would still put it in the first.

**Test.** `no_frame_is_longer_than_the_setting_with_its_header`.
