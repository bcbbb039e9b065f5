# Bug 4265: half the screenshots of the console's code for three revocations could not be read

Status: fixed

**Found by** an independent check of the clients. **Fixed.**

Their modules are three pixels wide. The reader enlarged only images of up to 750 pixels, so only cropped ones. It now doubles those of up to 1,500 too, if the first search has found nothing.

Test: `uncropped_screenshots_are_read`. Such an image with no code takes about five times as long to refuse.
