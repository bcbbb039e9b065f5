# Bug 2714: an inverted or transparent QR code is not read

Status: fixed

**Found by** an independent review of release 0.2.0. **Fixed.**

The decoder reads only dark codes on a light ground, and transparency was dropped. The picture is now laid on white, and searched inverted too. The console, which sends a JPEG, lays it on grey.

`test_an_inverted_or_transparent_code_is_read`, in `honest_refusals/test_read_rightly.py`, and the test of a transparent ground in `browser/telling-truly.test.js` show it. A picture with no code takes twice as long to refuse.
